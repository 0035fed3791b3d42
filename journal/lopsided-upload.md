# Upload that lacks the upper layers

**Decided.** There is still one tide. A parent that plays less than the audience does counts toward it only for what it delivers. Children leave the lower layers to such parents,
and keep six more parents. A fast viewer also fetches a block or two of the layers that it does not play, to pass on.

**Problem.** `rtc-lopsided` scored 0.60, with 22 changes of quality a minute. Viewers who can download only 1.6 Mbps have 62% of its upload, and so cast 62% of the votes.
They saw no lateness, and kept the tide at 4.0 Mbps while about 2.1 was played.

**What it allows.** The bound is the sum of the caps, 3.48 Mbps a viewer. The other viewers can send about 1.27 Mbps of video for each viewer. If they sent only the upper layers,
and the fast sent all 1.6 Mbps of the lower ones, efficiency would be 0.82. Anything more needs the fast to send layers that they do not play. One such block goes to dozens of children, so one or two a segment fill an uplink.

**Options.** Simulated, 600 or 800 viewers, a 20 Mbps origin, one run each. The core changed between the groups, so compare only within one.

| | efficiency | changes a minute |
| --- | --- | --- |
| as it was | 0.616 | 23 |
| capped parents count for what they deliver, with [time in hand](time-in-hand.md) | 0.664 | 2.0 |
| | | |
| lower layers left to the carriers, and nothing passed on | 0.715 | 11 |
| blocks passed on, and nothing left to the carriers | 0.717 | 7.9 |
| both, passing on the first blocks that are offered | 0.807 | 7.0 |
| both, passing on blocks drawn by lot | 0.772 | 11 |
| both, by lot, from the top layer alone | 0.725 | 11 |
| | | |
| the first that are offered | 0.847 | 4.9 |
| the same, from the top layer alone | 0.701 | 9.9 |
| **the first that are offered, with the last place kept for the top layer** | 0.873 | 5.2 |
| the same, with that block drawn by lot | 0.890 | 4.4 |
| | | |
| a capped viewer judges by its own idle upload (two seeds) | 0.81, 0.84 | 3.4, 2.6 |
| and six more parents (two seeds) | 0.78, 0.81 | 2.4, 1.8 |
| **and the first tenth of idleness is not counted** (two seeds) | 0.868, 0.871 | 1.6, 1.6 |
| the last, at 2,500 viewers | 0.801 | 5.0 |
| | | |
| the same, at 1,200 viewers (two seeds) | 0.786, 0.826 | 3.8, 1.9 |
| **and the origin offers each fast child one block beyond its aim** | 0.840, 0.861 | 1.4, 1.6 |
| the last, with a window on the download, at 2,500 viewers on a fresh seed | 0.880 | 1.2 |

Drawing the last block by lot was worse in a second trial (0.863 against 0.877), so the simpler rule stayed.

**Why not a tide for each layer.** On paper, the load on the holders of layer k says how much more of it can be given. But children prefer fast parents for every layer, so in an ordinary audience
the holders of the top layer are always full, and such a tide would never rise. Nor can a parent simply report its unused upload: a fifth of the audience could then lower the tide by a fifth.
What a parent delivers is something that the child sees for itself. Neither of those two was built.

**Wrong guesses.**

- We expected the fast viewers to have download to spare. But the acknowledgements and requests for 16 Mbps of upload take about 0.75 Mbps of their 2.4.
- We first scaled what capped parents deliver by the demand. When demand was not being met, that hid the shortage.
- A capped viewer takes nearly everything from capped parents, so its sample said that nothing was unused. These viewers are most of the votes, and the mesh ran a tenth too full.
- A layer that a quarter of the audience takes, all of them slow, hardly spreads: each has fewer than three parents that hold it. A lower tide can therefore give more changes of quality, and not fewer.

**Cost.** The fast viewers send more, so more of their download goes on acknowledgements. They play fewer than their three layers about two thirds of the time, where it was 41%.
Holding their upload to what leaves room for their own picture would bring the bound down to about 0.79. That was not built.
