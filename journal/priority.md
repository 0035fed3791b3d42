# What to ask for first

**Problem.** One order of priority has to serve a rich mesh and one that barely covers the base, and they seemed to want opposite things.
With upload to spare, the oldest piece first is best, since then no layer is left half fetched: on `cup-final`, raising the weight of age
from 20 to 80 took efficiency from 0.83 to 0.91, and unfinished layers from 6.8% of upload to 0.7%. At a weight of 60, and with a 10 Mbit/s origin, `base-only`
delivered **19%** of its base and `overload` **0.6%**. The median block arrived 7.5 s after it was made. The few who held a segment were busy with
the one before, so it never started to spread until it was itself nearly due, and most uplinks had nothing to send.

**Options.** We looked for a switch that would sense the case, and found that little was needed. The collapse is of *young rare* pieces
waiting behind *old common* ones, and the first few doublings of a piece cost almost nothing. So rarity can outrank age in rich and tight meshes alike.

| order | short `base-only`, base on time | short `cup-final`, efficiency |
| --- | --- | --- |
| layer, rarity and age, added | 0.19 (in its full form) | 0.926 |
| rare × young + common × old (41f8d2b) | 0.999 | 0.924 |
| the same, with a nearly finished layer counted as common (ec89b07) | 1 | 0.932 |

The second has a flaw that the third mends: the last block of a layer, held by one parent, looked hopeless and was put last.

**The base has to wait.** Then an audience that could just afford half of layer 2 (`scenarios/extra/lean.toml`) got 0.63, with a fifth of its
upload idle. The base arrived in 2 s and layer 2 in 5 to 8: its few holders were spending their uplinks on base blocks that had seconds to
spare, and that anyone could have sent. On its short form, at 1,500 viewers:

| change | efficiency | switches a minute |
| --- | --- | --- |
| none | 0.630 | 6.7 |
| prefer parents without layer 2 for the base | 0.661 | 9.0 |
| and 13 parents, not 9 | 0.679 | 8.2 |
| or three times the adverts | 0.710 | 9.7 |
| or tolerate a longer backlog | 0.741 | 15.0 |
| **or start the base behind the other layers, and age it faster** | **0.847** | 0.8 |

We had assumed from the start that the base must always come first. It must come first *by its deadline*. Since 825c3a0 it does
come first where all layers share one pipe: a cramped download, or a block that only the origin holds. That commit also removed the
preference in the second row, which by then moved efficiency by 0.002 at most.

**Where it does sense the case.** Between a cover of 1.7 and one of 1.35, the base's weight on age falls from 150 to 50, the depth of requests
on a link is halved, and newcomers stop going back for old segments. At 100 in a tight mesh, `overload` collapsed slowly; at 0 it left 287
viewers under 99%, against 6 at 50.

**What earned nothing.**

- Remembering the priority that a parent had refused, and asking it for nothing lower (ef9fa9f): refusals fell from 40% of requests to
  35%, and efficiency was 0.928 either way. Removed in 001e12c.
- Not asking a parent whose queue was long. It starved slow uplinks of requests: 0.908 with a limit of 200 ms, 0.939 with one of a second.
- Ranking a slow viewer's requests *lower*. It cost the queued viewers the blocks that they were to pass on.

**Control traffic** is 0.7% of upload on `cup-final` before packet headers, and 2.5% on `overload`. An advert goes out sooner the rarer its news, within 1.5 to 3% of the uplink. Blocks are cut
to take 90 ms on an uplink that can just afford their layer: on the short `base-only`, base blocks of 4, 6 and 9 packets left 0, 6 and 150
viewers under 99%.
