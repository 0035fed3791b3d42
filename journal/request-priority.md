# What to request first

**Decided.** A rare block is urgent while it is young, and a common one as it grows old. The base starts behind the other layers and ages faster. The
first doublings of a block cost almost nothing, so this one order serves both a rich mesh and one that barely covers the base.

**Problem.** With upload to spare, oldest first is best: on `cup-final`, raising the weight of age from 20 to 80 took efficiency from 0.83 to 0.91,
and unfinished layers from 6.8% of upload to 0.7%. But at a weight of 60, with a 10 Mbit/s origin, `base-only` delivered **19%** of its base and
`overload` **0.6%**. The median block arrived 7.5 s after it was made. A segment's few holders were busy with the one before, so it did not spread
until it was nearly due, and most uplinks had nothing to send.

| order | short `base-only`, base on time | short `cup-final`, efficiency |
| --- | --- | --- |
| layer, rarity and age, added | 0.19 (in its full form) | 0.926 |
| rare × young + common × old (41f8d2b) | 0.999 | 0.924 |
| the same, with a nearly finished layer counted as common (ec89b07) | 1 | 0.932 |

The second put the last block of a layer last, if one parent held it.

**A wrong guess** was that the base must always come first. It must come first *by its deadline*. An audience that could afford half of layer 2
(`scenarios/extra/lean.toml`) had a fifth of its upload idle. The base arrived in 2 s and layer 2 in 5 to 8, because its few holders were sending base
that anyone could have sent. On the short form, at 1,500 viewers:

| change | efficiency | switches a minute |
| --- | --- | --- |
| none | 0.630 | 6.7 |
| prefer parents without layer 2 for the base | 0.661 | 9.0 |
| and 13 parents, not 9 | 0.679 | 8.2 |
| or three times the adverts | 0.710 | 9.7 |
| or tolerate a longer backlog | 0.741 | 15.0 |
| **or start the base behind the other layers, and age it faster** | **0.847** | 0.8 |

Since 825c3a0 the base does come first where all layers share one pipe: a cramped download, or a block that only the origin holds. That commit removed
the second row's preference, by then worth 0.002 at most.

**In a tight mesh,** between a cover of 1.7 and 1.35, the base's weight on age falls from 150 to 50, a link takes half as many requests, and newcomers
do not go back for old segments. At 100, `overload` collapsed slowly; at 0 it left 287 viewers under 99%, against 6 at 50.

**What earned nothing.**

- Remembering the priority that a parent had refused, and asking it for nothing lower (ef9fa9f): refusals fell from 40% of requests to
  35%, and efficiency was 0.928 either way. Removed in 001e12c.
- Not asking a parent whose queue was long. It starved slow uplinks of requests: 0.908 with a limit of 200 ms, 0.939 with one of a second.
- Ranking a slow viewer's requests *lower*. It cost the queued viewers the blocks that they were to pass on.

Control traffic was then 0.7% of upload on `cup-final` before headers, and 2.5% on `overload`. Adverts went sooner the rarer their news, within 1.5 to
3% of the uplink, until [riders](packet-overhead.md#riders) superseded that. On the short `base-only`, base blocks of 4, 6 and 9 packets left 0, 6 and
150 viewers under 99%.
