# Young blocks first in a tight mesh

**Decided.** In a tight mesh, a common block of the base gains no priority until 0.4 of the delay has passed. It then gains twice as fast, and has caught up at 0.8.
That replaces the four guards that acted only in large audiences, and the extra priority for rare blocks. Admission's threshold is unchanged. All figures are simulated, unless they say otherwise.

**Problem (base-113).** At 47688dc1, `rtc-overload` at 5,000 viewers evicted 223 to 332 and left 9 to 22 under 99% of the base. Most were evicted over a minute after the last arrival.
[The earlier guards](rushes-and-queues.md#a-deep-tight-mesh) had only slowed that drift.

## The cause

Depth matters, and size does not. With 500 viewers, 500 more arriving, and an origin of 3 Mbps, the fault shows in a minute of one core. `go test ./internal/lab/sim -run Deep -deep` now runs that.
A similar run, of 600 and 600 on 4 Mbps with no guards, was traced after its crowd had arrived:

| second | net cover | base buffered at the median, as a part of the delay | upload idle |
| --- | --- | --- | --- |
| 80 | 1.00 | 0.42 | 6% |
| 95 | 1.01 | 0.33 | 10% |
| 105 | 1.06 | 0.29 | 15% |
| 110 | 1.03 | 0.19 | 13% |
| 120 | 1.08, with 369 queued | 0.08 | 10% |

So the mesh was not short of upload while it fell behind: more of it went idle. A common block gained priority from the moment it was made, and in the second half of the delay it could outrank a young, rare one.
The last copies of one segment then held up the first copies of the next. A block that is held up at its first hops leaves many uplinks with nothing to send later, which makes the next segment later still.

**A wrong guess** was that admission ran the mesh too near its limit. Requiring more cover of a newcomer while the parents report lateness did cut evictions. But it queued half as many again, and blocks arrived no sooner.

## Options

Each row is one run of the audience of 500 and 500. "Spread" is the seconds by which half, and 99%, of the base's blocks had arrived. The losers were temporary parameters, and were not committed.

| seed 1, with the other three guards on | efficiency | evicted | spread |
| --- | --- | --- | --- |
| age weighs 80, as it did in a large audience | 0.718 | 26 | 3.33, 6.63 |
| that, and admission stops earlier when the mesh is late | 0.675 | 2 | 3.16, 6.66 |
| age weighs 100, and rare blocks get no extra priority | 0.724 | 0 | 3.40, 6.04 |
| age weighs 150, less the lateness that the parents report | 0.723 | 8 | 3.45, 6.73 |
| age weighs 150, counted from 0.25 of the delay | 0.720 | 0 | 3.18, 6.08 |
| counted from 0.4 | 0.719 | 1 | 2.91, 6.13 |
| that, and rare blocks get no extra priority | 0.721 | 0 | 2.78, 5.80 |

A low weight helps the young blocks, but it also fails the viewers who are about to skip. Starting later helps the first and spares the second.

| seed 2, with no guards and no extra priority for rare blocks | efficiency | evicted | spread |
| --- | --- | --- | --- |
| from 0.6, caught up at the deadline | 0.716 | 0 | 2.81, 6.13 |
| from 0.5, caught up at the deadline | 0.718 | 0 | 2.81, 5.99 |
| from 0.5, and a viewer that is behind reports less upload | 0.713 | 0 | 2.77, 5.94 |
| from 0.5, and shares are kept within 1.3 | 0.711 | 1 | 2.72, 5.87 |
| from 0.5, and no `layerWait` | 0.718 | 1 | 2.79, 5.99 |
| from 0.5, and admission stops earlier, by half as much as above | 0.706 | 0 | 2.75, 5.97 |
| from 0.5, and fast viewers get no extra priority | 0.720 | 0 | 2.89, 5.95 |
| from 0.4, caught up at the deadline | 0.718 | 0 | 2.82, 5.70 |
| **from 0.4, caught up at 0.8**, with the next section's change | 0.717 | 0 | 2.85, 5.53 |

None of the guards gained enough to keep, so the core no longer asks how large the audience is.

## The last few evictions

A first version, which caught up at the deadline and kept the extra priority for rare blocks, still evicted 1 to 3 in `rtc-overload` at 5,000, on seeds 61 to 63.
In small runs, such viewers were mostly newcomers whose estimate of their own uplink had fallen to half of the truth or less, 8 to 15 s after they came.
Admission took them for part of a crowd that brings nothing, and withdrew their places. That rule now goes by the most that a viewer has been measured to bring.
The dip in the estimate itself was not traced.

In the opening 50 s of a small `rtc-tighter`, over three seeds, 19 viewers lost a picture before that change, 9 after it, and 5 once age also caught up at 0.8.
Waiting for more of the next segments before a first picture gave 14, and making small shortfalls count for less gave 16. Neither was kept.

## At full size

These are whole scenarios on seeds 71 to 73, which were not used for tuning. They ran before 292eb6ff, which rests busy uplinks, was merged. Nobody was evicted or under 99% in any of the twelve.

| scenario | viewers | efficiency | time queued | first picture, median | spread, at worst |
| --- | --- | --- | --- | --- | --- |
| `rtc-overload` | 5,000 and 5,000 | 0.739 to 0.741 | 6.3 to 6.8% | 5.8 to 6.2 s | 3.14, 5.62 |
| the same at 47688dc1, seeds 61 to 63 | | 0.724 to 0.726 | 8.1 to 8.5% | 5.8 to 6.3 s | 3.45, 6.82 |
| `overload` | 5,000 and 5,000 | 0.818 to 0.819 | 7.2 to 7.4% | 7.2 s | 2.20, 5.10 |
| `rtc-tighter` | 10,000 | 0.760 to 0.764 | under 0.001% | 7.6 s | 2.75, 4.70 |
| `rtc-tight` | 10,000 | 0.690 to 0.693 | none | 3.86 to 3.90 s | 2.06, 3.50 |
| the same at 47688dc1 | | 0.685 to 0.688 | none | 4.01 to 4.03 s | 2.37, 3.75 |

With 292eb6ff merged, `rtc-overload` on seed 81 scored 0.738, with nobody evicted or under 99%.

**Still open (base-6).** The score leaves out the opening ramp. There, 23 to 27 of `rtc-tighter`'s 10,000 viewers got a picture and were then told for a while that they were queued, as were 3 to 6 in `rtc-tight`.

## Small audiences

Several seeded tests flipped, as they do with most changes to the core. These are their failures on other seeds.

| test | before | after |
| --- | --- | --- |
| `queue-outage` | 3 of 120, but none at 47688dc1 | 4 of 120 |
| `turned-away` | 1 of 96 | 1 of 96 |
| `uplink-stall` | 9 of 96, at 47688dc1 | 3 of 24 |
| decoys that each send one block queue a newcomer | 1 of 20 | 1 of 21 |
| 30 liars who come first and keep reconnecting, at an origin of 4 Mbps | 1 of 20 | 2 of 20 |

`queue-outage` was then [fixed](a-creeping-queue.md), and keeps its strict test. The next three are now held to their earlier rates. The last passes on its usual seed, and was left as it is.

## Two smaller changes

**A newcomer is told that it is queued at its second skip**, if the two are close together and it has played under two delays. Before, that waited for a third skip while the votes still said that the mesh was roomy.
This serves nobody better, and only tells the truth sooner. On real processes, with all of this entry's changes, three runs of a poor crowd and three behind strict NATs all passed. Two and one had passed before.

**Viewers who share nothing are no longer named to each other**, by a tracker or by a parent. They always have fewer parents than they want, so each of thirty dialled over 100 times in 30 s, or about 50 times beside two who shared.
They now dial three times at most. They are still named to viewers who share, who may invite them.
