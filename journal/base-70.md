# base-70: after an outage, a full mesh costs those who were there first their picture (open)

**Found by** an independent tester, in [the full check at f6d255f](../results/promises.md#the-full-check-at-f6d255f).

**How it shows.** On the real programs, an origin of 2 Mbps has a base of 400 kbit/s. Twelve viewers give 0.7 Mbps each. Twenty more then come who give 0.1 or nothing, and most are queued. The origin is killed for 20 s.
From 5 s after its return, each of the twelve skips 2 to 10 more segments, the last up to 32 s after it. That breaks B5, by which newcomers cost them a segment or two. It happened in two runs of two, one on cores under half busy.

**It is new.** In two runs at 3f2d27f, nobody who had a place missed a segment there, of 1,504. Now 55 of 1,246 were missed. An outage of 2 s cost nothing on the quiet cores.

**Cause.** Not traced. The mends to [base-10](base-10.md), [base-40](base-40.md) and [sec-61](sec-61.md) all changed what follows an outage.
One real run each, at six commits, points to base-40's (3b5210f). The two before it kept B5, and three of the four from it on did not; the last of those was 4e548c3, without [base-60](base-60.md)'s mend.
Five of the six also left viewers under 99%, which was not looked into.

**Test.** `TestSimulatedOutageInAFullMeshPutsNoWatcherOut`. The simulator shows it more mildly, on one seed in eight, and did so on one at 3f2d27f too, by a single segment.
