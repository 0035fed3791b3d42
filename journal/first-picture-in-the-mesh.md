# A first picture in the mesh

**Decided.** A newcomer hands over its first picture as soon as it is whole and under a segment early. In a tight mesh it goes back on [standby](places.md), if [its own parents show that the mesh is on time](rushes-and-queues.md). All figures are simulated, one run each.

**Problem.** A first picture took 2.1 s in a small `rtc-cup-final`, and 8.2 s in any tight mesh. These are the medians of a trace of the first, in ms from arrival:

| step | before | floor, at round trips of 70 ms |
| --- | --- | --- |
| the tracker's answer | 282 | 280: four trips |
| a first connection | 860 | 770: two trips of signals, and five of handshake |
| a manifest | 947 | 840 |
| a first block | 1,102 | 910 |
| a whole base | 1,433 | about 1,000 |
| the picture | 2,138 | the same |

| change | median |
| --- | --- |
| Hand it over up to a segment early | 2.14 to 1.71 s |
| Volunteer both manifests that it may begin with, wait for none of the second base if the first came quickly, and judge its own links only from three parents | 1.84 to 1.66 s, with twice the arrivals |
| Ask again for a slow block after 50 ms, not 250, and open as many requests as a parent allows | within the noise of 0.05 s |
| Judge its links by the parents that it will have, not the seven that it starts with; and make half of a tracker's contacts the fastest of four, not of two | 1.75 to 1.63 s. The fastest of three was kept, for a more even spread, and was not measured alone |
| `rtc-tight`: go back half of the delay, and wait for three whole bases | 8.2 to between 4.5 and 5.3 s |
| and wait for only 70% of the second and third, with a place after 3 s | 3.7 s, and 4.5 s at the 99th percentile |

**Going back in a tight mesh was withdrawn at first.** When 800 viewers joined `rtc-tight` in 12 s, 10 to 18 fell under 99% of the base. The first votes showed a cover of 2, so the crowd went back, fell behind together, and was queued.
Meanwhile a third of the viewers took their parents' queues for a full download, and those that seemed narrow shed parents. Now, under a cover of 2.5, a newcomer hurries only if its own links are roomy, and only the origin's children shed parents.
At most one viewer then fell under 99%, on five seeds, and a first picture takes 7.7 s again. Hurrying whenever the votes and the links agree kept 3.8 s, but left up to 11 under 99%.

**Not kept.** Three requests at first, not two, gained 0.08 s at most, and would let a greedy child take half as much again from each new parent. Dialling nine parents at once, not six, gained nothing.
Contacts that all lean to fast viewers made the first connection 90 ms slower.

## From 1.6 s to 1.4

A later trace showed that each round trip for blocks took 160 to 180 ms, where the path took 95, and that a base needed two or three of them.
A newcomer's request passed the parent's queue, but still waited for the rest of a long block that was under way. These are medians of 60 newcomers among 500 viewers, one run each:

| change | median |
| --- | --- |
| none | 1.62 s |
| An urgent block interrupts another at its next slice | 1.51 s |
| Four requests at first, not two, but no more than the parent sends in 60 ms; and its queue is ignored | 1.54 s |
| both | 1.47 s |
| both, with six requests at first | 1.47 s |
| both, and [15 ms in each uplink](a-thin-top-layer.md), which every trip of the handshake waits behind; two seeds | 1.40 and 1.35 s |

So more requests at first were kept after all. A child that opens too many has all its queued requests cancelled, and one that keeps within the limit could already double it in each round trip.
A small `hostile` scored 0.834 against 0.838, with six. The shorter wait for a second copy is gone.

## Passing over fewer segments

In a long run most of the excess was [a queue that crept up in busy uplinks](a-creeping-queue.md). Beyond that, a trace showed that about half of the newcomers had a whole base before they were allowed to hand it over.
A newcomer passed over any segment that had under 350 ms to go, though a base now takes about 200 to 300 ms. That limit is now 200 ms.
Each figure is the mean of the middle half of 300 newcomers, on three seeds of 400 viewers, with one change at a time:

| change | delay of 8 s | delay of 3 s | kept |
| --- | --- | --- | --- |
| none | 1,336 ms | 1,264 ms | |
| Pass over a segment with under 220 ms to go at 8 s, or 200 ms at 3 s | 1,331 ms | 1,178 ms | yes |
| Ask for the time again after a first answer of over 100 ms, not 250 | 1,334 ms | 1,225 ms | no: beside the last it gains 16 ms, and it costs the tracker more Hellos |
| Keep a fiftieth of a segment clear of the earliest right moment, not a tenth | 1,317 ms | | no: that is the margin for a tracker whose time is off |
| Dial nine parents at once | 1,331 ms | | no |
| Six requests at first | 1,332 ms | | no |
| Make no round between a parent's first manifest and its advert | 1,336 ms | | no |

Arrivals are evenly spaced in a scenario. If the spacing is a simple fraction of the segment, all newcomers meet the same few phases of it, and the median can be off by 0.1 s.
