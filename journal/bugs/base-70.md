# base-70: after an outage, a full mesh cost those who were there first their picture

**Found by** an independent model, in [the full check at f6d255f](../runs/promises.md#the-full-check-at-f6d255f).

**How it showed.** On the real programs, an origin of 2 Mbps has a base of 400 kbit/s. Twelve viewers give 0.7 Mbps each. Twenty more then come who give 0.1 or nothing, and most are queued. The origin is killed for 20 s.
From 5 s after its return, each of the twelve skips 2 to 10 more segments, the last up to 32 s after it. That breaks B5, by which newcomers cost them a segment or two. It happened in two runs of two, one on cores under half busy.

**It seemed new.** In two runs at 3f2d27f, nobody who had a place missed a segment there, of 1,504. At f6d255f, 55 of 1,246 were missed. An outage of 2 s cost nothing on the quiet cores.

**Cause.** A mesh with a queue runs at a cover of about 1.1. After an outage everyone goes back for five segments at once, and there is next to no upload to catch up with.
So for half a minute every base arrives at its deadline, and all miss some by turns. Newcomers who brought nothing had by then been watching for long enough to ask as equals, and the cover was not low enough to shed them.

One real run each, at six commits, had pointed to the mend to [base-40](base-40.md). Before it, an outage made the cover read too low, which may have shed those newcomers by accident.
But the fault is older: in simulation it shows on 18 seeds of 48 without that mend, and on 20 with it.

**Mend.** In a tight mesh, a backlog makes a viewer that brings little ask behind the rest again, as it did when it was new. Those who pass blocks on then get them first. A pause, which leaves no backlog, does not do that.

| the twelve who were there first | before | after |
| --- | --- | --- |
| real, a pause and four outages in each run: runs in which any lost over two segments | 3 of 3 | 0 of 2, and 0 of 2 with a first draft |
| simulated, `queue-outage`, seeds 201 to 224: runs in which any lost over two, from 5 s after the return | 11 | 0 |
| the same: segments that each skipped in all | 17.8 | 16.1 |

Four more real runs before the mend, with one outage each, passed. After it, a model's own plan for this bug passed twice, and its plan for base-40 once.

**Cost.** Those who bring least bear the shortage. In the same simulated runs the twenty newcomers had 6% fewer pictures between them. On the real programs, up to three of them had none after an outage, and were told within 7 s that they were queued.
That goes by what a viewer brings, and not by when it came.

| also tried, in simulation | result |
| --- | --- |
| leaving all of the backlog that has under 5 s to go | as good, but everyone loses about 1.5 segments more to each outage of 4 to 10 s |
| also shedding sooner after an outage | no better for the twelve, and worse for the rest |
| asking behind for a third as long | 7 runs of 32 still fail |
| letting nobody out of the queue during an outage, when the cover cannot answer | no gain. In one real run fifteen did come in so, but they withdrew within 6 s of the return |

**Not explained.** Five of the six runs at those commits also left viewers under 99%. None of thirteen later real runs did, though in most the cover was under 1 for nearly all of the time, so that little was owed.

**Tests.** `TestSimulatedOutageInAFullMeshPutsNoWatcherOut`, now on 24 seeds, `TestAfterABacklogThoseWhoBringLittleAskBehindForAWhileInATightMesh`, `TestOnlyWhatWasOldWhenTheStreamCameBackWasHeldBack`.

**Checked** by an independent model, on the real programs. Crashes of 1 to 3 s at a cover of 1.4 cost no more than before. In the simulator, with a delay of 3 s too, skips rose by about 45%, which two real pairs of runs did not show.
After outages of 12 s, those who share nothing stayed queued longer in two pairs on overloaded cores, and not in three quieter ones.
