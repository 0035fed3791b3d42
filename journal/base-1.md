# base-1: A longer way down cost the base

**Showed.** With 400 ms more delay on an unlimited download, a viewer skipped 103 segments of 120. One short of CPU did the same (K22).

**Cause.** Late frames were taken for the viewer's own queue, and it stopped asking so as to drain it. The queue was somebody else's, so it never drained.

**Mended.** The base has an allowance of its own, of one and a half times its rate, which no estimate lowers (`peer/downlink`). Only a stated limit does.
Upper layers still wait, so such a viewer plays the base alone until its parents change.

**Tests.** `TestALongerWayDownWithAmpleRoomDoesNotCostTheBase`, `TestALongerWayDownDoesNotCostTheBaseInAMesh`.

**Open.** It holds to about 800 ms. At 1.2 s a viewer skips up to 36 segments of 120, and at 2 s from 22 to 113. An advert, a manifest and a block each
have to come that way in turn. Opening more requests for the lag did not help. `TestAWayDownOfTwoSecondsDoesNotCostTheBase` is expected to fail.

Twenty copies of the relay's tests on two cores still all skip, under the race detector. But they fill both cores, and skip as much with the estimate
of the download taken out. Of twelve copies, ten passed.
