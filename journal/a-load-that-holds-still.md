# A load that holds still

**Decided.** At a delay of 4 s or less, the tide responds gently to the age of blocks, and a slow trim on the yield's target finds what the mesh can carry. That replaces [the ceiling](a-deep-mesh-keeps-missing.md).
Viewers who share nothing let the others have a young block first. Where blocks are old when they are first offered, fast viewers quicken the first hops.
All figures are simulated, with one run in each cell. A run's efficiency varies by about 0.01, and its changes by a factor of two.
The tracer and every switch are in fe82cb61 and 18a1f6bf, which are in the history but not in the code.

**Problem.** At its full 300,000, `rtc-extra-time` scored 0.741, and quality changed 13 times a minute.

## The stand-ins

Each has that audience, and two fifths as many again who share nothing arrive in 24 s of the 36 that are scored.

| | viewers | origin, Mbps | round trips, ms | what stands for depth |
| --- | --- | --- | --- | --- |
| shallow | 700 | 60 | 20 to 120 | nothing |
| held | 500 | 25 | 20 to 120 | the origin holds the upper layers back for 0.6 s, as nine more doublings would |
| far | 700 | 10 | 50 to 210 | long paths, and three first copies of a block |

## Why quality changed

Changes a minute, before, on seed 1.

| cause | shallow | far |
| --- | --- | --- |
| a layer that was aimed for and missed, counted down and up | 16.9 | 13.7 |
| a layer that was shed for lack of time | 0.3 | 0.1 |
| a lower aim, as the supply falls | 0.8 | 0.9 |
| a higher aim, mostly a newcomer's two steps | 1.3 | 1.0 |
| a narrow download | 0.04 | 0.06 |
| misses among fibre, cable, DSL, mobile, and those who share nothing | 2, 9, 20, 29, 20 | 9, 13, 14, 16, 15 |
| misses that lacked one block; of missing blocks, those that no parent offered | 72%; 0% | 87%; 22% |

**The mesh was overloaded by 4 to 8%.** With the part of the supply that is aimed for pinned, *far* gave:

| part | 0.76 | 0.80 | 0.84 | the tide's own, about 0.88 |
| --- | --- | --- | --- | --- |
| efficiency, changes | 0.615, 1.7 | 0.702, 2.2 | 0.765, 3.6 | 0.779, 15.7 |

An overload is shed as single blocks, which wastes the rest of their layers and so relieves nothing. It had three causes:

1. **The supply is overrated by 9%, and by 20% in the rush.** Fast viewers have richer parents, and their votes reach the most children. Those who share nothing have the poorest, and no vote.
   Their samples were 2,180 kbps, fibre's 2,660, and the truth 2,360. The ceiling sat at its floor of 0.87.
2. **The loop swung,** with a period of 13 to 16 s. A cut takes 4 s to show. The alarm's slope of 1.1 was too steep for that, and the tide had to turn through 6% of hysteresis before demand followed.
3. **The yield rang by itself** near a layer's rate, where all the fast viewers' marks lay together.

The least is about 1.8 changes a minute. The rush takes 0.8 of a layer from everyone, and each newcomer climbs two steps as it earns the upload for its requests.

## The options

Each cell is efficiency, and changes a minute. Rows within a table share a seed, and are compared with the first.

| the tide, on *held* | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| as it was | 0.804, 8.8 | 0.788, 17.2 | 0.797, 13.1 |
| **a trim, a later alarm, and 1% of hysteresis** | 0.805, 2.4 | 0.810, 3.7 | 0.811, 3.7 |
| **and priority for the missing part of an old layer** | | 0.801, 2.3 | 0.806, 2.6 |
| that, with the trim aiming at an age of 0.71, not 0.66 | | 0.803, 6.1 | |
| the same, with twice that priority | | 0.785, 8.6 | |

| on *held*, seed 4, with all the rest | |
| --- | --- |
| marks as they were | 0.819, 3.9 |
| **0.4 of each mark goes by the lot alone**: the ringing ends. We took 0.3, since a layer that few hold is missed more | 0.809, 3.4 |
| that, aiming at an age of 0.62 | 0.818, 3.0 |

| on *far*, seed 3 | |
| --- | --- |
| as it was | 0.747, 19.3 |
| the new tide | 0.762, 15.2 |
| that, and no rescue of upper blocks at all | 0.780, 16.2 |
| the new tide, and **quick hops** | 0.769, 8.1 |
| those two, and **no priority for rarity to those who share nothing** | 0.787, 5.8 |
| those three, and **no second copy of an upper block**: duplicates fall from 2.5% to 0.8% | 0.794, 6.1 |
| those four, without the quick hops | 0.766, 14.6 |
| the same, with prompt adverts but no more open requests | 0.797, 11.1 |
| those four, and **20 less priority to those who share nothing**: mobile uplinks are 86% busy, for 82% | 0.802, 6.6 |

In *far*, most of the remaining misses come together: one block leaves its first holders too late for everyone. Only quicker hops helped with that.
These rows' quick hops also allowed a fast child three fair shares before it counted as greedy. Without that, the four gave 0.788 and 8.7. We left it out, since a flood could claim to be fast.

**The gate.** Quick hops cost the cup final at 3 s 0.011. So each viewer averages how old its upper blocks are when first offered, and quickens from 0.75 s.
That age is 0.5 to 0.6 s in the cup final, 0.7 to 1.1 s in *far*, and was about 1.4 s at full size. It needs no census, and no new message.

## What failed

| | how |
| --- | --- |
| Three times the trim's gain, with the old alarm and hysteresis | It swung: 5 to 7 changes |
| A trim that begins at 0.1 | Good in this audience, but the cup final lost 0.02 and `hostile` 0.05 |
| A viewer that misses a layer leaves it for 20 s | 3.8 changes for 7.2, but the yield made up for it, and the worst hundredth fell from 0.70 to 0.50. With the new tide it gained nothing |
| A second request for an upper block at half its time, of the fastest parent | Duplicates rose from 2.2% to 3.8%, and *far* fell from 0.777 and 7.3 to 0.754 and 13.1 |
| More priority for a rare block that lags its layer; for one that is old | 0.732, 21.3; 0.758, 16.7, against 0.762, 15.2 |
| No trim while the viewer's own uplink idles | Less load made more idleness, so it swung: 3.5 changes for 2.6 |
| Lateness by twelfth powers, to follow the tail | A gain of 0.02 only where blocks were held for 0.9 s, and viewers of 0.5 would misread it |
| The origin believes uploads of four copies | It gained 0.002 to 0.04 in *far*, but gives a liar more of the first copies. Not kept |

## What it costs

Where blocks are old from distance alone, the trim buys steadiness with upload. With the upper layers held for 0.9 s, the tide alone gave 0.72 to 0.75 and 2 or 3 changes, for 0.76 and 9 to 18.
With all of this entry and [patient requests](patient-requests.md), another seed gave 0.755 and 2.4.

On fresh seeds 21 to 23, before and after, with patient requests on both sides:

| | before | after |
| --- | --- | --- |
| the cup final at 3 s, 600 viewers | 0.832, 0.7; 0.834, 1.0; 0.838, 0.6 | 0.826, 1.0; 0.829, 0.9; 0.839, 1.5 |
| `hostile` at 3 s, 600 viewers | 0.843, 0.2; 0.801, 12.0; 0.755, 9.8 | 0.778, 8.7; 0.818, 9.2; 0.836, 5.4 |

In `hostile`, a run seems to turn on whether blocks are withheld at their first hop: a third of those missed were never offered.
At a longer delay only the ceiling has gone. The trim takes its place there too, when blocks have under a second left.
