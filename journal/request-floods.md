# Viewers that request everything, at top priority

**Decided.** A flooder is kept and served nothing, since dismissing it only costs someone else a handshake. And priority has a price: a request above
150 uses up more of its child's fair share (da9a16d). A price needs no judgement of who is lying. Base past half of its delay is free, or a viewer
about to miss it would pass for a flooder.

**Problem.** A greedy viewer asks 96 parents for everything. Simulated, on the short `hostile` at 1,000 viewers:

| | efficiency |
| --- | --- |
| lower its priority as it asks for more | 0.656 |
| also refuse it outright, and leave its requests out of the tide | 0.772 |
| also notice at once that it has more requests open than it has earned | 0.810 |

In the first it soaked up the idle upload and asked for old blocks, so the mesh looked both full and late. We took the last for the ceiling, until the
whole scenario at 10,000 (seed 101) gave 0.775: each new victim was worth two blocks. Dropping a flooder's queue, and never forgiving it, gave 0.850,
as on seed 102, and three honest audiences' records were the same to the byte. An honest viewer could lose a link so ([finding
F](independent-check.md#findings)). Forgiving after 30 s gave 0.836 against 0.849 (3,000 viewers, seed 1), so we mended the count instead.

It fell to 0.828 when viewers began to replace a parent that offers nothing, and is 0.843 without that rule, because the flooder runs our core and
gained by it too. We kept the rule: a real attacker would not wait for us.

## A price on priority

`hostile` gave 0.84 at 3,000 viewers and 0.799 at 200,000, against a target of 0.80. **A wrong guess** blamed flooders that move on to fresh victims.
At 10,000 every other kind of viewer took a steady 2.2 to 3.8 Mbit/s. A flooder took 3.6 in the first minute and 6.5 by the end of the second, three
quarters of it over links that had carried 32 blocks or more. It was found out only by asking for eight fair shares, which a slow parent hardly holds.

**Options.** None of the losers was committed. A short `hostile` with a 60 Mbit/s origin, 120 s long, at 4,000 viewers and seed 1, on working trees
after 61066ad.

| | kbit/s to a flooder, at the end | efficiency |
| --- | --- | --- |
| as it was | 4,239 | 0.842 |
| never forgive a second offence | 3,096 | 0.843 |
| **count a request for more, the higher its priority** | 761 | 0.850 |
| both | 603 | 0.850 |

Lower thresholds for everyone took off only a third, and caught honest viewers. [Audits](origin-children.md) stop only those who do not answer. The
first price began above 200, which honest viewers never reach for an upper layer, but that only tells an attacker which number to use. With the lab's
flooder asking at 200 (3,000 viewers):

| dear above | kbit/s to that flooder | efficiency |
| --- | --- | --- |
| 200 | 4,152 | 0.843 |
| **150** (da9a16d) | 1,517 | 0.849 |
| 130 | 1,220 | 0.850 |

From 150, honest viewers pay for rare pieces too. That cost `cup-final` with a 6 Mbit/s origin 0.015, until the origin stopped charging: then four
seeds gave 0.905 with the price and 0.896 without, within their spread. A short `herd` lost 0.003, on one seed.

**Result.** With the other changes up to 6f4497f, the whole scenario gives 0.818 at 200,000 (seed 301), and 0.860 at 10,000, where it was 0.821.

## Where there is only the base

In a tight mesh a flooder asks for too little to be found out, and the base was free. In the explorer's seed 9424, a tenth of the audience took about
half of it. These are 600 viewers at a cover of 1.8, one in twenty a flooder (seeds 1 and 2, on working trees):

| | efficiency | seed 9424: viewers under 99%, of 97 |
| --- | --- | --- |
| as it was | 0.790, 0.766 | 42 |
| hold a child back by what it has been *sent*, 80 for each share beyond 1.5 (d93e393) | 0.771, 0.759 | not counted; it failed |
| the same, 160 | 0.728, 0.742 | 23 |
| a young base block is dear above 200 | 0.794, 0.763 | not counted; it failed |
| **dear above 150, like any other** (db21337) | 0.800, 0.796 | 18 |

Holding back by what was sent needs no claims, but probably lost because a slow parent sends a block a second, so chance puts honest children over the
line.

**Left.** Seed 9424 still failed. At 200,000 an upper layer went missing for everyone now and then. The other four kinds of adversary take about 9% of
the honest upload, and a polite flooder with a hundred parents would get a share from each. Only rewarding those who give could stop those.
