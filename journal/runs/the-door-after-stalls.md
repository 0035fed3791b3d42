# The door after stalls

These are the runs behind [frozen-rush](../bugs/frozen-rush.md) and [slow-greeter](../bugs/slow-greeter.md). Most programs had counters added.

## On three cores, for the origin and its crowd together

`make stalls` asks for six. It was cut to stalls of 5 and 3 s. The figures are those who met someone in a second, from 3 to 8 s after each. Each row is one run, and each change includes those above it.

| code | Mbps | stalled | before | after each stall | |
| --- | --- | --- | --- | --- | --- |
| d8ae7730 | 4 | origin; both | 213; 214 | 214, 214; 226, 216 | passed |
| | 7 | origin | 383 | 380, 374 | passed |
| | 10 | origin | 542 | 528, 430 | failed |
| a short wait inside, the CPU's estimate, longer knocks, and reserving after every refusal | 10 | origin | 544 | 575, 558 | passed |
| | 10 | both | 542 | 6, 6 | collapsed |
| **tried:** one knock and one reservation in progress at a time (138560dc) | 10 | both | 549 | 38, 14; and traced, 173 | collapsed, and dropped |
| in its place, limits on the round trip and on the wait for a reservation's answer | 10 | both | 549 | 302, 522 | failed, as the seeder halved the door |
| the seeder's limit | 10 | both | 544 | 639, 516 | passed |
| | 10 | crowd | 541 | 452, 461 | failed |

The wrong guess was that the crowd only needed to send less. The trace showed viewers who had heard their turn, and were still waiting to be told it.

**Also tried:** pacing the resets that follow a stall (4a174a7a). A burst of them overflows the line, and a viewer whose reset is lost waits on for 8 s. At 5 Mbps on four cores, the line dropped 1,311 packets in place of 2,351,
and the door's rate was the same. Both runs passed. It was not kept.

## On 32 idle cores

The three subtests of `make stalls` ran at once, on ten cores each. Each run has 15 stalls, and about 550 a second met someone before them.

| | runs that passed | the worst 5 s of each run | the third second after a stall of 4 or 5 s |
| --- | --- | --- | --- |
| 58b8676b | 2 of 3 | 496, 287, 489 | 36 to 411 |
| 22d2fade | 3 of 3 | 516, 524, 523 | 371 to 545 |

At 10,000 a second, with 24 real viewers in place of nine, 22d2fade passed `make rush` three times of three. It let in 3,428, 3,409 and 3,321 a second. No picture came over 1.4 s after its turn.
At 8 and 4 Mbps on three cores it passed too, with 40 and 5 real viewers, and none was over 1.3 s late.

Later runs were of 8db13d57, with no counters. It also has [more contacts for the first of a rush](../bugs/rush-unmixed.md).

| | 58b8676b | 8db13d57 |
| --- | --- | --- |
| `make stalls`: the worst 5 s of each run | as above | 517, 519, 525. All passed. |
| `make rush` at 3,333: let in a second, where 3,300 must be | 3,325, 3,328, 3,331 | 3,330, **3,268**, 3,331, 3,328, 3,332, **898** |
| in its first 5 s | 3,236 to 3,327 | 2,515 to 2,544 |
| seconds for which the cores waited for their host, in those runs | 5 to 13 | 16, 53, 5, under 16, under 6, and up to 595 |
| `make rush` at 10,000 | not run | 3,348 and 3,431, and no picture over 0.7 s late. A third run was cut off by a time limit. |

**So `make rush` passed only four runs of six at 3,333.** The slow first 5 s are most likely those contacts, but it was not run without them. They cost 4,000 visits, which is twice the test's slack, and take about 25 s to make up.
In the run with 898, the rate fell to nearly nothing after 15 s, and did not recover in the 45 s that were left. 207,000 sockets were tried, and the origin was late with its own segments.
The host took far more CPU from that run than from any other, and the old code met nothing like it. Whether the door or only its crowd was starved is not known. It is a collapse all the same, and stays a known issue.

## The audit's `rush`

It failed every time, by the door's rate after the restart, for a plan of 288 a second. No viewer missed a segment. Of the 32 who were traced, none had its picture over 1.7 s after its turn.

| | the spans of 5 s that were short |
| --- | --- |
| 58b8676b, on three cores | 286, 259 |
| after frozen-rush, on four, with other work beside some | 287, 249, 280; 275, 271, 279, 286; 261, 264, 271, 207; and at least 285, 229, 276 |

Some visits just after the restart are returns, which the audit does not count. Later there is a gap where the old queue meets the new, and the crowd has stopped coming, so nobody fills it.
One old run cannot show whether the new code is worse here. In the door's own model it leaves smaller gaps after a stall of 2 or 5 s: its worst 5 s had 0.75 and 0.58 of the capacity, from 0.53 and 0.44.
