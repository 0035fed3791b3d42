# Whose link is narrow

**Decided.** A viewer whose download loses packets to bursts states a pace, and its parents keep to it, in single packets. The origin does not count a child whose other parents' frames are late too.
That changed the Request, so the protocol's version is 7. This adds to [the download's window](download-window.md). Figures are simulated, unless they say otherwise.

**Problem** ([base-200](bugs/base-200.md), [base-201](bugs/base-201.md)). The window spaced out requests, but each answer came at its parent's rate. One slice could fill a short buffer.
What was lost held up its channel, came again in another burst, and backed off for seconds. No queue stood, so the viewer often never found a limit. A lone viewer with three times the base's rate missed 44 segments of 48.

## The design

- The transport hides losses. But a slice that was lost arrives late and alone, and those behind it arrive with it, so losses can be counted.
- Over 8% of packets lost, with some queue in sight and blocks waiting longer for repairs than for anything else, cuts the pace. It regrows ever faster, so a true limit is probed gently and a false one is soon gone.
- Losses from slow uplinks count only if the link is crowded, or already paced. A link that has lately carried the whole stream in a burst is not paced.
- A paced viewer asks nothing more of a parent that has timed out, until it hears a slice, and those requests no longer fill its window.
- An origin whose line is cut hangs up on children whose slices are stuck, and does not speed up again while any are.

## What was tried

The narrow set is 17 explorer trials and three audiences from real tests, all of which failed before. It was tuned on.
The wide audiences are 150 viewers of `rtc-cup-final`, and 20 viewers who lose 3% of their packets. Those scored 0.86 and 0.96 to 0.99 before.

| step | narrow trials that fail | their base on time | the wide audiences |
| --- | --- | --- | --- |
| A pace of 1.5 times what is delivered, once slices are late | 16 | 0.866 | |
| A pace that is cut by counted losses | 13 | 0.964 | |
| Leaving a parent that has timed out | 8 | 0.981 | 0.80, and 0.77 to 0.82 |
| No cut below the best recent burst | 7 | 0.984 | 0.82, and 0.84 to 0.89 |
| Only if repairs are most of a block's time, with a quick return from the first cut | 6 | 0.982 | 0.85, and 0.91 to 0.96 |

| not kept | what happened |
| --- | --- |
| Telling each parent half or 0.7 of the pace; spreading each block over two to four times its length | No better. |
| Cutting at 5% of loss | The lossy audience fell to 0.15. |
| The origin ignores every child that has a pace, and every new one | A flood makes all children pace. On a line of 5 Mbps, viewers skipped over 40 segments. |
| Counting every sender's losses | Viewers whose parents were all slow took their own 66 Mbps for 0.46. |
| Counting none from senders under 740 kbit/s | Narrow links were found too late: 0.90 of the base, against 0.94. |
| The origin holds back blocks from a paced child that owes a receipt | No better. Hanging up after 1.3 s cut the worst loss in a dip of 4 s from five segments to one. After 2.5 s it did nothing. |
| Ranking claims for the base at a half or a quarter | Viewers behind strict NATs gained at most 1% of the base, and at a quarter efficiency fell from 0.66 to 0.53. |

At 10,000 viewers these fixes cost no efficiency: see [the results](../docs/results.md#smaller-and-harder-audiences). They do cost lossy viewers some layers ([base-208](bugs/base-208.md)).
