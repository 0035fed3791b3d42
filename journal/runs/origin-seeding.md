# Seeding among liars

The simulated and scripted runs behind [how the origin seeds](../origin-seeding.md).

## A second decline

With a 20 Mbit/s origin and 15,000 viewers of `hostile`, there were seconds in which everyone played one layer, or two. Liars held a third of the
origin's places, and so sometimes every copy of a block. From 7dcf32f, until needs replaced declines, the origin asked a second child.

| short `hostile`, 1,200 viewers, seeds 2 and 3 | 12 Mbit/s origin: efficiency | switches a minute | 8 Mbit/s origin: efficiency |
| --- | --- | --- | --- |
| one decline | 0.825, 0.836 | 2.9, 1.8 | 0.695, 0.627 |
| a second, before a young block's third copy | 0.829, 0.824 | 2.5, 4.7 | 0.686, 0.610, and 19 under 99% |
| **a second, after the third copy** | 0.832, 0.839 | 1.2, 0.9 | unchanged |

Asking twice at once, as for the base, was as good with three copies, and with two fell from 0.60 to 0.48 (seed 1).

Those runs still had the first price, which applied at the origin too and probably caught flooders there. **An origin of two copies among liars
remains bad, and erratic.** Seeds 2 to 5 gave 0.42, 0.22, 0.40 and 0.40 at 61066ad, and 0.47, 0.12, 0.48 and 0.12 at 6f4497f, with the base held in
all. No one commit or constant between them accounts for that. On the same seeds, `cup-final` with a 6 Mbit/s origin went from a mean of 0.910 to
0.888, which may be the cost of [favouring the base](../fault-explorer.md).

## False needs

At an origin of two copies, after the first fix, a second reader's five liars in twelve kept 26 base blocks in 60 from the honest children, and only 2
if they claimed nothing. Three who pass nothing on kept 28 upper blocks in 120, where before needs they kept 11. But those scripts' honest children
never say what they need. These are 86 segments both ways, on one seed, with five liars who claim all of the base:

| blocks that reached no honest child | base, of 258 | upper, of 516 |
| --- | --- | --- |
| the honest say nothing | 103 | 203 |
| they say what none of them has | **0** | 65, and none if the liars claim nothing |

## What the rule for lost blocks cost

Nothing at a large origin: `cup-final`, `base-only` and `hostile` at 500 viewers gave the same records to the byte (seed 1). `thin` went from 0.832
and 0.850 to 0.841 and 0.850 (seeds 7 and 8). The explorer's seeds 1 to 2,000 are clean. We feared for its seed 296, which [a like idea had
ruined](../origin-children.md). That scenario, on seeds 1 to 100, left someone under 99% of the base in 20 runs before and 14 after, which may
be chance.
