# few-parents: a viewer in a poor corner kept too few parents (partly open)

**Found by** the simulated causes `nats/turned-away`, `nats/strict-majority` and `calm/far-browsers`. Traces of each dial and review showed three different causes.

## A poor corner

In `turned-away`, a strict newcomer had seven slow parents whose shares added up to half a base, in a mesh of five or six. Three rules each went by a count, or by the mesh's room, and kept it so for up to 16 s.

- It pleaded for a place only with under seven parents, so slow viewers turned it away.
- Its own links showed no room, so it wanted only seven, as in a tight rush.
- It took those parents' queues for a narrow download, since the votes said that there was room. It then went down to five, and refused callers.

**Mend.** All three now ask whether its links are scant: under 1.5 bases, and under a third of the supply that its parents report.

| runs of `turned-away` that failed | before | after |
| --- | --- | --- |
| on main, seeds from 1 and from 2,000 | 31 of 44 | 23 of 44 |
| with a trial of the new gate (5711ebd0), seeds 13 to 36, which were tuned on | 11 of 24 | 3 of 24 |
| the same, on fresh seeds | 16 of 32, with 25 viewers under 99% | 8 of 32, with 4 |

On that trial, mending the first rule or the second alone left 7 of 12, against 6. Both together left 5 of 24, and the third alone 7 of 24. A half or a quarter in place of the third did no better.
Not blaming the download at all while the links are scant, in place of the third, left 8 of 24.

**Test.** `TestANewcomerInAPoorCornerPleadsForMoreParents` fails without either of the first two. The third has only the scenario.

**Cost.** In 606 runs of ten causes, nothing changed beyond chance. But `nats/fast-but-strict`, whose corner really is overloaded, lost 30% of the base against 28.5% on 33 seeds. On the trial it did not.
Efficiency in the two `turned-away` scenarios is up to 0.008 lower.

## What is open

- **`strict-majority` is really short.** Its 18 strict viewers need 7.2 Mbps, and can reach 9. That is a cover of 1.25, under which a mesh on WebRTC queues some anyway. The origin and all three open uplinks are full.
  About 8% of the blocks sent go to layers that are never finished, which might just make up the difference. That was not tried.
- **`far-browsers` starts falsely.** A newcomer may begin with 0.4 of the next segment, which is 100 ms of video at a round trip of 700. On the trial, asking for two round trips of it left no watcher short in eight runs, and no skip in the two that we read.
  But the runs still failed. Joining takes over twelve round trips, so many wait beyond the 10 s that the score allows, and this adds 0.7 s.
