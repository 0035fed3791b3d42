# A tide that lies cannot pile up in

**Decided.** Both figures of [the tide](tide.md) are pulled towards a fresh measurement in every round, and a vote far from the median of a viewer's parents is left
out. The yield is no longer a sum of small steps. It is whatever makes the aims of a viewer's children use up the supply (`peer/tide`).

**Problem.** With a fifth of the audience serving honestly but understating, efficiency fell from 0.91 to 0.38, and overstating, to 0.62. We had trusted a trimmed mean
to ignore a quarter. But trimming a liar from one end trims an honest vote from the other, which leaves a small bias. The yield added that bias up, round after round,
with only a weak signal to pull it back.

| simulated efficiency | `doomsayers` | `boasters` |
| --- | --- | --- |
| trimmed mean, and a yield that creeps (release 0.1) | 0.38 | 0.62 |
| mean of those near the median, both figures measured (eef7aa3) | 0.89 to 0.90 | 0.90 to 0.92 |

**A wrong claim.** We then wrote that a lie close to the truth moves the result by less than itself. A reviewer tried liars who say 0.84 of their honest figures, just inside
the band of agreement, and 400 viewers fell from 0.904 to **0.548**. A viewer's own sample has a weight of only a tenth in the yield, so a fifth of the votes outweigh it.
Honest yields lie much closer together than honest supplies, so the yield now has a band of 4% (105706a), and that run scores **0.824**. It cost nothing with honest
viewers: 0.839 and 0.838 in `rtc-cup-final` at 7,000. Liars who keep inside both bands can still move the tide by about a quarter in the package's own test. That is not mended.

## Short delays

In `rtc-low-delay` the contested layer came late, so the tide fell and uplinks stood idle. Two rules were holding it back: a viewer ranked each layer a little behind the one
below, and the origin gave fewer copies to a layer that few of its children wanted. But the layer with the fewest holders is the one that needs its copies soonest.

| 5,000 viewers, seed 1 | efficiency | switches a minute |
| --- | --- | --- |
| both rules; blocks are comfortable up to 0.5 of the delay | 0.760 | 3.2 |
| neither; 0.5 | 0.790 | |
| half of the viewer's rule; 0.55 | 0.803 | 0.8 |
| neither; 0.55 | 0.805 | 0.6 |

Both rules are gone (d18d22a), and we took 0.53.

## A newcomer

A newcomer reached its lasting quality 6 s after its first picture, because the segments that it had begun as base stayed so. It now goes back for their upper layers.
That makes it 3 s, and costs about 0.005 of efficiency. The first picture came forward from 2.6 s to 2.0 s when manifests stopped taking a parent's slots, and the
oldest base was finished first.

## Hysteresis

Simulated switches a minute, with 240 viewers on seeds 1 to 3: a hysteresis of 0.02 gave 1.4, 1.3 and 1.7; 0.035 gave 0.8, 1.1 and 1.6; 0.05 gave 1.2, 1.2 and 2.3;
and 0.07 gave 1.9, 1.9 and 2.4. But 0.035 took `base-only` at 150 viewers to 0.7195, under its test's 0.72, so we took 0.03 (cf9e620). That was not swept,
and later runs with it gave 1.3, 1.5 and 1.2, so the gain may be noise.
