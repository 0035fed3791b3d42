# Who watches when upload is short

**Problem.** Without admission, an audience that cannot carry the base loses it all together: every viewer lacks some block of every
segment. In `overload` the audience doubles in 30 s, and the cover falls by a hundredth each second, so the decision has to be right to a
few hundredths within a few seconds, and those already watching must never notice.

**What to decide by.**

| signal | verdict |
| --- | --- |
| The tracker's count of joins and claims | Not built. It never sees a crash, a running mesh must do without it, and 100,000 queued viewers cannot all poll it. |
| Spare upload, by gossip (41f8d2b) | It read 0.00 for half a minute after any backlog, and 0.10 otherwise, at the same true cover. |
| Lateness | It comes too late. At 200,000 an overfull mesh ran down its buffer for 30 s before the first miss. |
| **The supply behind one's links** (ec89b07) | Within 1.5% of the truth at rest, and independent of load. It reads 3 to 4% low during a rush, since newcomers take links before they give any. |

**The queue helps.** A queued viewer's upload counts against efficiency whether it is used or not. One that fetches a quarter of the base and
passes each block on several times is a net giver. At 2,000 viewers that lifts `overload` from 0.721 to 0.761. Our first helpers took the
place of a real parent and were counted at 60% of their upload; they gave a third of that, and the mesh over-admitted. They are now extra
parents, counted by what they have been seen to give.

**The margin depends on size**, which small runs hid: a block needs more doublings, so less backlog can be borne. `overload`, at 200,000:

| newcomers let in above a cover of | commit | efficiency | under 99% | evicted | `base-only`: under 99% |
| --- | --- | --- | --- | --- | --- |
| 1.20 | c717c28 | 0.653 | 229,516 | 19,445 | 19 |
| **1.22**, with helpers that keep working when the mesh is late, and four times the seeds | d136eb6 | 0.727 | 15 | 97 | 11 |
| 1.235 | d136eb6, with three constants changed | 0.708 | 320 | 195 | 110 |

The first had passed at 3,000 viewers. A wider margin is not safer, because it queues people while the true cover is over 1.25, where they are
owed the base. The room between "enough at scale" and "owed" is about as wide as the error of the reading. Those left on `base-only` had been queued
in the opening rush and were still waiting for a lucky draw, so a reading of 1.25 now lets a viewer straight in (9a6e759).
That took `base-only` from 11 under 99% to 3, and `overload` from 15 to 17, with 121 evicted. Both targets are 0. We blamed the error of the reading, and were wrong:
[last-few.md](last-few.md) has the real causes, and why the threshold is now 1.20 after all.

**What failed.**

- *A sharp threshold for each queued viewer.* A third of the queue came in at once, before the cover could show it.
- *Letting those who leave the queue go back for older segments.* They started sooner, fell behind and were queued again.
- *Shedding on any skip.* A viewer's own spell in the queue counted as skips, so it left again, for ever.
- *Queueing oneself after six dark segments, always.* When the fault was upstream everyone did, and the mesh took itself apart.

**The lowest cover.** `base-only` at 10,000 viewers, seed 101, with every upload scaled down, for 200 s at c42852f:

| cover | queued | under 99% |
| --- | --- | --- |
| 1.31 (as it is, in full) | nobody | 0; at 9a6e759, 2, 0 and 0 on seeds 101 to 103 |
| 1.26 | a few, wrongly | 69 |
| 1.24 | 1.5% of viewing time | 0 |
| 1.21 | 4.6% | 0 |

So at that time it was from **1.31** that the promise held, with nobody queued, for all but a viewer or two in 10,000. That is far from the 1.0 that we would like. Headers and control traffic take 0.09 of that;
the rest is slow uplinks that cannot be kept busy, and the error of the reading.

The two on seed 101 skipped nothing. They were halftime's newcomers, queued for 9 and 10 s at a true cover of 1.30, and so had their first
picture 2 s after it was owed.

**Left.** In a tight mesh the first picture takes 8 s, since there is no upload for catching up. For a crowd that arrives within seconds,
see [crowds.md](crowds.md); for the lowest cover now, [docs/results.md](../docs/results.md#the-lowest-cover).
