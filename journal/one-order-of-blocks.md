# One order of blocks

**Decided.** The origin offers next the block with the fewest recent copies for each child that lacks it. A needed block of the base goes to the child
that has claimed least. Children hold a standing request, and a relay that proves its key is owed the base.

**Problem.** The seeder ranked blocks by ten cases, which three files overrode, and liars could still take the picture ([sec-34](bugs/sec-34.md), [sec-62](bugs/sec-62.md)).
It was also slow. A child heard of a segment, asked for its manifest, and then asked for a block, so the median first copy left a 20 Mbps origin after 270 ms.
The line allows about 50.

## What it gains

These are single simulated runs of 800 viewers, on the seed that was tuned on, with the origin cut to 15 or 20 Mbps and no churn. Both columns have viewers that ask as soon as news arrives.
The second was measured before the last changes to shares and merit.

| | ten cases | one order, with standing requests |
| --- | --- | --- |
| 3 s: the first copy has left, median and 99% | 148 and 226 ms | 51 and 131 ms |
| 8 s: the same | 371 and 600 ms | 88 and 323 ms |
| 3 s: half of the base has reached the viewers | 0.90 s | 0.77 s |
| efficiency at 3 s; at 2 s | 0.803; 0.636 | 0.798; 0.644 |
| `hostile` | 0.830 | 0.839 |
| outages of 2 and 3 s, at 30 Mbps: efficiency; its worst 10 s | 0.643; 0.431 | 0.666; 0.465 |

With viewers that still waited for timers, the same change took 3 s from 0.760 to 0.808, and 2 s from 0.525 to 0.611. So the two gains do not add up.
The order and the standing requests were not measured apart.

The finished change was then run in the same way against the commit before it, by which time the viewers had improved:

| efficiency | before | after |
| --- | --- | --- |
| 3 s; 2 s | 0.823; 0.737 | 0.832; 0.767 |
| `hostile`; `doomsayers-tight` | 0.844; 0.753 | 0.847; 0.746 |
| the outages; their worst 10 s | 0.733; 0.648 | 0.720; 0.647 |

So it gains nothing after an outage. The slowest first copies there now leave after 6.4 s, where they left after 3.5 s. The last section has the cause.

## What was tried

| option | result |
| --- | --- |
| Claims count from a quarter of the delay | Best against liars. But at 3 s most children lack the base then, and it took twice the upload: 0.74 against 0.80. Claims now count from 2 s, or 0.6 of a short delay. |
| Claims count from 0.45 of the delay | Eight liars in twelve kept a block for half of its delay on 74 seeds of 200. |
| Claims are remembered for a whole delay | Nine liars in twelve kept a block to its deadline. With a quarter, claims in bursts gain nothing either. |
| Copies fade twice as fast | At 8 s, 0.796 against 0.819: repairs of blocks that were only slow displaced early copies. For the same reason a lack counts by its square. |
| Merit up to three or four copies of the stream | Half of the base came 40 ms sooner, but liars who claim speed failed two tests. It grows in proportion, up to one and a half. |
| Fewer copies of a layer that few children want | 0.02 more at 2 s, but a run that included it lost 0.01 in `doomsayers-tight`. A layer that no child wants gets none anyway. |
| First copies only to children with standing requests | No gain. |
| Equal shares for all claimants | Twenty children who share little kept the base from two fast ones, and about a quarter of it was played. A share now shrinks if the child cannot send a whole base. |
| Claims on a backlog count at once | A full mesh at a 2 Mbps origin put watchers out after an outage. They count from half a second after its first offer. |
| A relay's key as its identity in the transport | Not built. Relays may share a key, and would then share an address. The key signs the relay's address instead. |

One wrong turn judged children before their needs had been counted, so nobody was doubted, and `thin` fell from 0.86 to 0.78. Doubt is still needed.

## What is left

Without a relay, the origin cannot tell liars who say that they feed each other from the audience, so it can only share its upload among all of them.
Nor can it tell a full line from children whose downloads are all full ([base-50](bugs/base-50.md)). With a relay, only the relay is believed that the line is clear.
An outage that leaves a segment about a second ([base-10](bugs/base-10.md)) still costs the base.

## After an outage

A trace of 500 viewers and a 40 Mbps origin showed why the first copies left late. Half a second after a backlog was first offered, every child claimed its base.
One base got 51 copies, where 12 are usual, and the oldest segment's top layer left 2.4 s after its base. Claims now count from 2 s after the first offer, as they do for a new segment.
The upper layers of a backlog are also taken to be lacked while they have 3 s to go. These runs have 400 viewers and one crash of 3 s. The two changes were not measured apart.

| | before | after |
| --- | --- | --- |
| most copies of one base, seed 1 | 45 | 7 |
| age of the slowest first copy (offers resume at 3.6 s), seed 1 | 5.8 s | 4.5 s |
| efficiency, seeds 1 and 2 | 0.777, 0.780 | 0.789, 0.783 |
| its worst 10 s | 0.696, 0.694 | 0.734, 0.717 |

Claims from 1.4 s did about as well (0.780 and 0.732 on seed 2). More copies of a held-back base, by the cube of its time left, gained nothing in `short-delay-outage`.

A lost upper block got only one more copy in 2 s from an origin that can send two, because no lack counted for more than a new block's. That cap is now kept only for the base.
Without it there too, liars who sat out a freeze took a picture on two seeds of ten.

With these changes, `rtc-outage` scored 0.806 (worst 10 s 0.671) with 700 viewers on seed 7, and 0.798 (0.628) with 2,000 on seed 11. The target is 0.80 (0.60).
