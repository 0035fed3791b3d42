# base-1: A longer way down cost the base

**Showed.** With 400 ms more delay on an unlimited download, a viewer skipped 103 segments of 120. One short of CPU did the same (K22).

**Cause.** Late frames were taken for the viewer's own queue, and it stopped asking so as to drain it. The queue was somebody else's, so it never drained.

**Mended.** The base has an allowance of its own, of one and a half times its rate, which no estimate lowers (`peer/downlink`). Only a stated limit does.
Upper layers still wait, so such a viewer plays the base alone until its parents change.

**Tests.** `TestALongerWayDownWithAmpleRoomDoesNotCostTheBase`, `TestALongerWayDownDoesNotCostTheBaseInAMesh`.
