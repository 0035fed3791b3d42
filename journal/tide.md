# How many layers: the tide

**Problem.** In the baseline each viewer moved its own aim by how early its segments were complete. Efficiency was 0.875, but a time
series showed why it was no more: the whole audience swung together, between 0.75 and 0.97, every 45 s. Lateness is a sum of past
excess, and the aims were a sum of past lateness; two integrators in a loop oscillate. Independent coin tosses also sent some viewers to
two layers while others had five, so the worst 1% got 0.80 of their share.

**Options.** All on `cup-final`, seed 1. The first two ran its full 240 s, the rest its [short form](README.md#about-the-figures) at 7 s of delay.

| | commit | viewers | efficiency | worst 10 s | worst 1% | switches a minute |
| --- | --- | --- | --- | --- | --- | --- |
| each viewer for itself | a2e34a1 | 2,000 | 0.875 | 0.760 | 0.80 | 4.2 |
| one gossiped level, pushed down by each viewer's own lateness | not kept | 1,000 | 0.826 | 0.815 | 0.98 | 5.6 |
| the same, pushed down by the age of children's requests | not kept | 1,000 | 0.926 | 0.902 | 1.00 | 1.2 |
| the same, better damped | 41f8d2b | 1,000 | 0.928 | 0.921 | 0.99 | 0.3 |
| **supply × yield, bounded by demand** | ec89b07 | 1,000 | 0.932 | 0.907 | 1.00 | 0.4 |

The last two tie here. They part elsewhere:

- With feedback alone, nothing says where the level should start, and a slow mesh that starts too high collapses before the feedback
  arrives. `base-only` spent its first 45 s missing base, and then wound the level up to twice its supply chasing a layer that was stuck.
- Admission needs to know the cover within seconds, and lateness takes five or more to show anything.

Supply costs nothing to measure: if links are balanced, the shares behind one's own links add up to the mean upload. On `base-only` at
10,000 viewers the middle 90% of readings were 518 to 530 kbit/s, against a true 519.

**What failed.**

- *A viewer's own lateness is the wrong signal.* Trimming the outer quarters, which defends against liars, also hid the minority who were
  failing. The level settled 10% too high, and 8% of upload went on unfinished layers. The age of one's children's requests is an average
  over many already, and looks alike at every parent.
- *Averaging that age over all layers* let a healthy base hide a stuck second layer. They are counted apart.
- *Damping was ten times too weak* at first (0.15; now 0.8). We had reckoned on the backlog's age, which moves far less than its size.
- *Supply × yield alone overshot* after each ramp, to a yield of 1.1. Parents know what their children aim for, so the yield now stops at
  what the supply could carry. That took the short `rough` from 0.77 to 0.87, in the same step as a change of block sizes.
- *Counting only viewers' upload* underrated a small audience's cover by the origin's part, and queued people needlessly. The origin's
  children now shed parents in proportion to what it gives them. `overload` at 2,000 viewers rose from 0.715 to 0.759.

**Left.** After an outage the burst of late requests pulls the yield down by a quarter, and it takes 20 s to come back. In an audience of
ten fed mostly by the origin, the tide used to swing by several layers, because viewers [spared an idle origin](fault-explorer.md#the-last-44).
