# mesh-two-children: an origin with two children could not slow down for its line

**Found** by a review of the baseline's history. In `origin-line/two-viewers`, efficiency fell from 0.93 to 0.82 at 9987f78a.

**Cause.** Receipts may lower the origin's pace only to 85% of its stated upload, and it takes three children to have the line cut further. This line has 86%.
So a queue that once formed never drained, and a tenth of the line went on resends. That commit only made a visit dearer, which started the queue more often.

| 48 fresh seeds | efficiency | switches a minute |
| --- | --- | --- |
| before 9987f78a | 0.956 | 5.2 |
| release 0.5 | 0.857 | 16.4 |
| a floor of 60% with under three children | 0.940 | 6.6 |
| **the same, only while all of them are held up** | 0.949 | 6.5 |

The last also keeps one liar from slowing the other child.

**Test:** `TestTwoChildrenThatAreBothHeldUpCanSlowTheOriginAndOneCannot`.
