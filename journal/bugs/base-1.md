# base-1: A longer way down cost the base

**Found by** the independent review of f5c650e.

**Showed.** With 400 ms more delay on an unlimited download, a viewer skipped 103 segments of 120. One short of CPU did the same (K22).

**Cause.** Late frames were taken for the viewer's own queue, and it stopped asking so as to drain it. The queue was somebody else's, so it never drained.

**Mended.** The base has an allowance of its own, of one and a half times its rate, which no estimate lowers (`peer/downlink`). Only a stated limit does.
Upper layers still wait, so such a viewer plays the base alone until its parents change.

**Tests.** `TestALongerWayDownWithAmpleRoomDoesNotCostTheBase`, `TestALongerWayDownDoesNotCostTheBaseInAMesh`.

## A way down of one to two seconds

**Showed.** At 1.2 s a viewer still skipped up to 36 segments of 120, and at 2 s up to 113. An advert, a manifest and a block each come that way in turn, so there is time to ask once.

| cause | mend |
| --- | --- |
| Its open requests covered the shortest round trip, so it took a third of the base. It also asked for blocks that could not come in time. | Both go by the round trip as it is now. A parent is excused no more than most of them are late (`parents.Table.WayDown`). |
| A new parent had never been quicker, so its frames seemed prompt and its round trip a choked uplink. | It inherits the way down, as far as its own round trip bears that out. |
| Parents that it no longer wanted were dropped with some of the base on its way. | They are asked for nothing more, and dropped when that has come. |
| Its receipts made its parents slow down, and its requests ranked as if it could ask again. | Beyond an eighth of the delay, receipts leave the way down out, and a block ranks by its age on arrival. |
| Every handshake was abandoned after 5 s. | The way down counts towards the round trips that each is allowed. |

With sixteen ways down from 0.9 to 2.2 s, eight viewers each, none skips more than once in two minutes.

**Tests.** `TestAWayDownOfTwoSecondsDoesNotCostTheBase`, `TestAWayDownOfOverASecondDoesNotCostTheBase`, and one for each rule in `fetch/links_test.go`, `neighbours/links_test.go` and `parents/waydown_test.go`.

**Cost.** Beyond an eighth of the delay, such a viewer takes only the base.

**Limits.** Three trips and the block's own spread must fit in the delay, so 8 s allows a little over 2 s in a small mesh, and less in a large one.
The transport ends a handshake after 10 s, so beyond about 1.5 s a viewer keeps the parents that it has, but gains none.

Twenty copies of the relay's tests on two cores still all skip, under the race detector. But they fill both cores, and skip as much with the estimate
of the download taken out. Of twelve copies, ten passed.
