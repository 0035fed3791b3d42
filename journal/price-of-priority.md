# The price of priority

**Problem.** `hostile` gave 0.84 at 3,000 viewers and 0.799 at 200,000, against a target of 0.80. We had blamed flooders that move on to
new victims once they are found out ([seeding.md](seeding.md)). So we counted the bytes that honest parents sent to each kind of viewer,
by how many blocks that link had carried before.

That guess was wrong. At 10,000 viewers, an honest viewer and each of four kinds of adversary took a steady 2.2 to 3.8 Mbit/s. A flooder took 3.6 in the
first minute and 6.5 by the end of the second, and three quarters of it came over links that had already carried 32 blocks or more. These were
links on which it had not been found out. The rule was to ask for eight fair shares, and a slow parent hardly holds that much. So a flooder could
take everything that one had, ahead of its other children, and such links only accumulated.

**Options.** None of the losers was committed. A short `hostile` with a 60 Mbit/s origin, 120 s long, at 4,000 viewers and seed 1, on working trees after 61066ad.

| | kbit/s to a flooder, at the end | efficiency |
| --- | --- | --- |
| as it was | 4,239 | 0.842 |
| never forgive a second offence | 3,096 | 0.843 |
| **count a request for more, the higher its priority** | 761 | 0.850 |
| both | 603 | 0.850 |

Lower thresholds for everyone took off only a third, and began to catch honest viewers. Audits would shut out the lab's adversaries altogether, but
only because they do not answer; we [tried that once](seeding.md), and it defends against nobody who cares to.

A price needs no judgement of who is lying: whoever shouts uses up its share sooner. The first version charged only above 200, which honest
viewers never reach for an upper layer, so it could not hurt them. But then it only tells an attacker which number to use. We changed the
lab's flooder to ask at 200, to see (3,000 viewers):

| dear above | kbit/s to that flooder | efficiency |
| --- | --- | --- |
| 200 | 4,152 | 0.843 |
| **150** (da9a16d) | 1,517 | 0.849 |
| 130 | 1,220 | 0.850 |

From 150, honest viewers pay too, for rare pieces. That cost `cup-final` with a 6 Mbit/s origin 0.015, until we stopped charging at the origin,
where priority buys nothing; then four seeds gave 0.905 with the price and 0.896 without, which is within their spread. A short `herd` lost 0.003,
on one seed. The base was left free, or a viewer about to miss it would be taken for a flooder; [half of it no longer is](#where-there-is-only-the-base).

**A layer lost to everyone.** The same counts, with a 20 Mbit/s origin and 15,000 viewers, showed seconds in which the whole audience played one layer, or two.
Liars held a third of the origin's places, and so sometimes every copy of a block. The origin goes on offering until a child declines, but one
decline is thin evidence. It now asks a second child (7dcf32f).

| short `hostile`, 1,200 viewers, seeds 2 and 3 | 12 Mbit/s origin: efficiency | switches a minute | 8 Mbit/s origin: efficiency |
| --- | --- | --- | --- |
| one decline | 0.825, 0.836 | 2.9, 1.8 | 0.695, 0.627 |
| a second, before a young block's third copy | 0.829, 0.824 | 2.5, 4.7 | 0.686, 0.610, and 19 under 99% |
| **a second, after the third copy** | 0.832, 0.839 | 1.2, 0.9 | unchanged |

Asking twice at once, as for the base, was as good with three copies, and with two fell from 0.60 to 0.48 (seed 1).

Those runs still had the first price, which applied at the origin too and probably caught flooders there. **An origin of two copies among liars remains bad, and erratic.**
Seeds 2 to 5 gave 0.42, 0.22, 0.40 and 0.40 at 61066ad, and 0.47, 0.12, 0.48 and 0.12 at 6f4497f, with the base held in all. No one commit or constant between
them accounts for that. On the same seeds, `cup-final` with a 6 Mbit/s origin went from a mean of 0.910 to 0.888, which may be the cost of [favouring the base](fault-explorer.md).

**Result.** With the other changes up to 6f4497f, the whole scenario gives 0.818 at 200,000 (seed 301), and 0.860 at 10,000, where it was 0.821.

**Left.** At 200,000 an upper layer still goes missing for everyone now and then, and we have not traced it there. The other four kinds of adversary are served as well as anyone, and take about 9% of the honest upload. A flooder that asks politely, at an
ordinary priority, of a hundred parents would get a share from each. Nothing short of rewarding those who give can stop either.

## Where there is only the base

In a tight mesh a flooder asks for too little to be found out, since there is little to ask for, and its free priority wins every block. In seed 9424 of the fault explorer, a tenth of the
audience took about half of the base that the rest sent. We tried two cures, on 600 viewers at a cover of 1.8, one in twenty a flooder (seeds 1 and 2, on working trees).

| | efficiency | seed 9424: viewers under 99%, of 97 |
| --- | --- | --- |
| as it was | 0.790, 0.766 | 42 |
| hold a child back by what it has been *sent*, 80 for each share beyond 1.5 (d93e393) | 0.771, 0.759 | not counted; it failed |
| the same, 160 | 0.728, 0.742 | 23 |
| a young base block is dear above 200 | 0.794, 0.763 | not counted; it failed |
| **dear above 150, like any other** (db21337) | 0.800, 0.796 | 18 |

The first asks nothing about claims, which we liked, but it lost efficiency: probably because a slow parent sends a child a block a second, so chance alone puts honest children over the line. The older half of the base stays free.
Seed 9424 still fails.
