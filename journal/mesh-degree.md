# How many parents and children

**Decided.** Children are in proportion to upload, which matters more than any other choice in the mesh. Parents are about as many for everyone, and
more in a richer mesh. Links are directed, so that a fast viewer can have dozens of children without hearing dozens of parents' adverts.

**Problem.** With few parents, all lack the same block, and their uplinks idle. With many, adverts and handshakes take the upload. And uplinks differ
by a factor of eighty.

**Children.** Without recruiting, `cup-final` falls from 0.934 to 0.198 (at d136eb6). [PRIME](published-schedulers.md) with an even degree falls from
0.910 to 0.432.

**Parents.** These were run after the choice, to check it: at 3545051, once each. The overhead is control, headers and handshakes.

    scripts/ablate leastParents=8,mostParents=8 SCENARIO --viewers 1000 --seed 101

| parents | `cup-final`: efficiency | upload idle | overhead | `base-only`: efficiency | upload idle | overhead | under 99% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 0.851 | 8.2% | 4.8% | 0.759 | 13.2% | 7.9% | 8 |
| 8 | 0.927 | 2.4% | 5.5% | 0.801 | 9.0% | 8.9% | 0 |
| 17 | 0.935 | 1.0% | 6.5% | 0.818 | 5.4% | 11.1% | 0 |
| 24 | 0.934 | 0.9% | 7.1% | 0.781 | 5.1% | 12.7% | 0 |
| **from 7 to 17, by the supply** | 0.936 | 1.0% | 6.6% | 0.799 | 8.7% | 9.2% | 0 |

**The check does not wholly bear the choice out.** In the poor audience, 17 parents did better than the default's 9 or so, by 0.02. At this
size the origin adds a ninth to the supply, so there is upload to spare for a second layer, and more parents find it. Where the base alone is at
stake, the 2% more of overhead would come out of its margin. That case was not run, so the default was left alone.
