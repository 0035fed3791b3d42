# Fewer small messages at a long delay

**This describes commit cf260e37, which is in the history but was never released.** See [the work that did not land](unreleased-work.md).

**Decided.** These apply when the delay is over 4 s. All figures are simulated.

- A viewer with the base in hand, and three layers or more, asks a busy parent for two blocks in one message. It does not in a lopsided mesh.
- A request for an upper layer may queue twice as long as one for the base. A child's requests that expire together are refused in one message, at any delay.
- The last blocks of an upper layer are no longer asked of a second parent.

**Problem.** `rtc-cup-final` scored 0.839 at 10,000 viewers, against a target of 0.84, with its uplinks full. Blocks were 85.2% of the bytes sent, where full packets and their acknowledgements would allow 88.5%.
A count of frames showed where the rest went. In each second a viewer sent 45 requests, 8 refusals and 6 heartbeats, each in a packet of its own that had to be acknowledged.
Nearly every request was for one block, since a sixteenth of a viewer's supply is worth only one open request. Another 0.7% of the blocks were second copies, or of layers that were never finished.

## What each change gains

There were two factorial designs of eight changes, each of 16 runs on two seeds, with 600 viewers and a 10 Mbps origin. Differences in efficiency of under about 0.003 are noise.
The blocks' share of the bytes is far steadier, and was taken in the second design only.

| change | efficiency | blocks' share | kept |
| --- | --- | --- | --- |
| Pairs of requests | +0.006 | +0.003 | yes |
| No second copies of upper layers | +0.002 | 0, and 0.15% fewer blocks wasted | yes |
| Twice the patience for upper layers | +0.002 | +0.002 | yes |
| A patience of 1.3 s for every layer | +0.003 | | no: the last leaves the base as it is |
| Blocks of 125 ms, not 90 | +0.004 | | no, see below |
| Up to 28 packets in a block, not 18 | +0.001 | +0.001 | no |
| Upper layers gain 110 of priority with age, not 80 | +0.003 | 0 | no, see below |
| At most 12 parents, not 16 | +0.002 | +0.005 | no, see below |
| A second copy after 500 ms, not 250 | +0.002 | | no |
| Fewer adverts from idle parents; a higher price on asking one more parent; no preference for parents with few layers | +0.001 to +0.002 each | | no |
| A tide that tolerates older blocks; or only younger ones | -0.003; -0.004 | | no |

With 1,100 viewers under a 10 Mbps origin, efficiency was 0.839 before, 0.841 with [the uplinks' rest](a-creeping-queue.md), and 0.851 with the three changes too. Frames fell from 151 to 137 a viewer-second.

## What failed

- *Pairs in a lopsided mesh.* Together with longer blocks and more weight on age, they took a small `rtc-lopsided` from 2.4 switches a minute to 4.6, and alone to 4.0.
- *Pairs where the share was already worth two open requests.* That gained 0.002 more, but waiting for both answers halves the depth of such a link.
  A viewer whose way down had grown by 600 ms then skipped the base on 8 seeds of 12, against 1.
- *Fewer parents, and more weight on age.* With the weight, `rtc-lopsided` had 6.2 switches a minute on one seed of three. With 13 parents as well, it had 3.4 to 9.7, against 2.1 to 2.4.
- *Longer blocks* cost 0.007 at a delay of 3 s, so they would have needed a second constant. They also lengthen a tight mesh's second layer. Beside pairs they gained nothing: 0.853 with and without.
