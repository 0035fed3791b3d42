# How many layers to fetch

**Decided.** Neighbours gossip one rate, the *tide*, and each viewer fetches the layers that it covers. The tide is the **supply** of upload for each
viewer, times a **yield** that makes children's aims just use it up. Both are pulled towards a fresh measurement in every round, and votes far from
the parents' median are left out, so a lie cannot pile up (eef7aa3).

What this says of lateness is superseded by [time-in-hand](time-in-hand.md). See also [lopsided-upload](lopsided-upload.md).

**Problem.** In the baseline each viewer moved its own aim by how early its segments were complete. The whole audience swung between 0.75 and 0.97
every 45 s: lateness sums past excess, aims summed past lateness, and two integrators in a loop oscillate. Independent coin tosses also gave some
viewers two layers while others had five.

**Options.** All on `cup-final`, seed 1. The first two ran its full 240 s, the rest its [short form](README.md#about-the-figures) at 7 s of delay.

| | commit | viewers | efficiency | worst 10 s | worst 1% | switches a minute |
| --- | --- | --- | --- | --- | --- | --- |
| each viewer for itself | a2e34a1 | 2,000 | 0.875 | 0.760 | 0.80 | 4.2 |
| one gossiped level, pushed down by each viewer's own lateness | not kept | 1,000 | 0.826 | 0.815 | 0.98 | 5.6 |
| the same, pushed down by the age of children's requests | not kept | 1,000 | 0.926 | 0.902 | 1.00 | 1.2 |
| the same, better damped | 41f8d2b | 1,000 | 0.928 | 0.921 | 0.99 | 0.3 |
| **supply × yield, bounded by demand** | ec89b07 | 1,000 | 0.932 | 0.907 | 1.00 | 0.4 |

The last two tie here. But feedback alone does not say where to start: `base-only` spent 45 s missing the base, then wound the level up to twice its
supply. And admission needs the cover within seconds, where lateness takes five or more. Supply is free to measure, since the shares behind one's own
links add up to the mean upload. On `base-only` at 10,000 viewers the middle 90% of readings were 518 to 530 kbit/s, against a true 519.

| what failed | how | what we did |
| --- | --- | --- |
| A viewer's own lateness as the signal | Trimming the outer quarters against liars hid the minority who were failing. The level settled 10% too high, and 8% of upload went on unfinished layers | Use the age of children's requests, which is already an average |
| That age averaged over all layers | A healthy base hid a stuck second layer | Count them apart |
| Damping of 0.15 | Ten times too weak: we had reckoned on the backlog's age, which moves far less than its size | 0.8 |
| Supply × yield alone | The yield overshot to 1.1 after each ramp | Bound it by children's aims. Short `rough` went from 0.77 to 0.87, with a change of block sizes |
| Counting only viewers' upload | A small audience was queued needlessly | The origin's children shed parents by what it gives them. `overload` at 2,000 went from 0.715 to 0.759 |
| [Sparing an idle origin](fault-explorer.md#what-it-found) | Ten viewers fed mostly by it swung by several layers | Spare it only while its share is small |

In that design an outage's late requests pulled the yield down by a quarter, for 20 s.

## Liars

We had trusted a trimmed mean to ignore a quarter of the votes. But trimming a liar from one end trims an honest vote from the other, and release
0.1's yield, a sum of small steps, added that bias up. Honest audiences scored 0.91. With a fifth serving honestly but misreporting:

| simulated efficiency | `doomsayers` | `boasters` |
| --- | --- | --- |
| trimmed mean, and a yield that creeps (release 0.1) | 0.38 | 0.62 |
| mean of those near the median, both figures measured (eef7aa3) | 0.89 to 0.90 | 0.90 to 0.92 |

**A wrong claim** was that a lie near the truth moves the result by less than itself. A reviewing model's liars said 0.84 of their honest figures, just
inside the band of agreement, and 400 viewers fell from 0.904 to **0.548**: a viewer's own sample has a weight of only a tenth. Honest yields lie
close together, so the yield now has a band of 4% (105706a), and that run scores **0.824**. Honest viewers paid nothing: 0.839 and 0.838 in
`rtc-cup-final` at 7,000. **Not mended:** liars inside both bands can move the tide by about a quarter, in the package's own test.

## Short delays

In `rtc-low-delay` the contested layer came late, so the tide fell and uplinks idled. A viewer ranked each layer behind the one below, and the origin
gave fewer copies to a layer that few children wanted. But the layer with the fewest holders needs its copies soonest. Both rules are gone (d18d22a),
and we took 0.53.

| 5,000 viewers, seed 1 | efficiency | switches a minute |
| --- | --- | --- |
| both rules; blocks are comfortable up to 0.5 of the delay | 0.760 | 3.2 |
| neither; 0.5 | 0.790 | |
| half of the viewer's rule; 0.55 | 0.803 | 0.8 |
| neither; 0.55 | 0.805 | 0.6 |

## A layer that never left the origin

The origin offers a layer only to children who aim for it. In `herd` with 150 viewers and an 8 Mbps origin, at times none of its 16 did, which lost
0.08. So its long-standing children take a contested layer first (36aaa22).

| a long-standing child of the origin counts as so many times as fast | 1 | 2 | 3 | **5** | 10 |
| --- | --- | --- | --- | --- | --- |
| the worst efficiency of 16 seeds | 0.839 | 0.864 | 0.873 | **0.904** | 0.906 |

A factor of 2 passed the failing test, and was no better over all seeds: one slow child as the only source is little better than none.

## Newcomers

A newcomer took 6 s from its first picture to its lasting quality, because segments begun as base stayed so. It now goes back for their upper layers,
which makes it 3 s and costs about 0.005 of efficiency. The first picture went from 2.6 s to 2.0 s when manifests stopped taking a parent's slots, and
the oldest base was finished first.

## Hysteresis

| hysteresis | 0.02 | 0.035 | 0.05 | 0.07 | **0.03** (cf9e620) |
| --- | --- | --- | --- | --- | --- |
| simulated switches a minute: 240 viewers, seeds 1 to 3 | 1.4, 1.3, 1.7 | 0.8, 1.1, 1.6 | 1.2, 1.2, 2.3 | 1.9, 1.9, 2.4 | 1.3, 1.5, 1.2 |

0.035 took `base-only` at 150 viewers to 0.7195, under its test's 0.72. The value that we took was not in the sweep, and was run later, so its gain
may be noise.
