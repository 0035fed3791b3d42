# A narrow download knows that it is

**Decided.** A viewer whose download has under twice the base keeps few parents in any mesh, once nearly all of its parents' frames have met one queue. It remembers that for 15 s after its limit lapses,
is sent few lone adverts, keeps two blocks open with a parent, and takes an upper layer only with all of its base in hand. Three rules that judged a link by themselves were deleted.
This adds to [whose link is narrow](whose-link-is-narrow.md). All figures are simulated.

**Problem.** `rtc-narrow` left 12 of 600 under 99% of the base. The guess was that they lost it by probing for layers. A trace showed that they never left the base.
A viewer with 574 kbit/s had found its limit within 3 s, but the limit was believed only at a net cover of 2.5, because slow parents' own queues can pass for one. The cover was 2.4.
So each skip sent it looking for parents, until it had 15 to 21. Their adverts, handshakes and visits to the tracker filled what the base left, every frame waited 120 to 150 ms, and 20 to 30 packets a second were lost, for good.

That queue was common to all its parents, which no uplink can cause. It was already measured, as the lower quartile of the adverts' delays, and used only to time requests.

## What each change gained

These are 17 scenarios and explorer trials that were tuned on, four seeds of each. The last column is the geometric mean of one more than the bases lost in a run.

| each on top of the last | runs that fail, of 68 | bases lost in `rtc-narrow` at 150 viewers | lost, over all |
| --- | --- | --- | --- |
| before | 60 | 38 | 40 |
| the common queue is believed, and remembered | 58 | 2 | 34 |
| fewer adverts, and two blocks open with a parent | 54 | 2 | 28 |
| no upper layer without the base in hand, and none beyond 1.3 times what comes | 55 | 1 | 27 |
| a newcomer's window begins at two blocks | 49 | 1 | 18 |
| [slices are given up](blocks-perish.md) after 1.3 s | 45 | 2 | 14 |

The rule for layers gains only where they are thin: it took `narrow-download/probing` from 14 bases lost to 8.

| not kept | what happened |
| --- | --- |
| The newcomer's window | Once slices were given up, `everyone` and `short-buffers` lost nothing without it. A wide link that loses 12% never showed a burst, and its efficiency fell from 0.91 to 0.80. |
| Four parents, not five | No better. |
| Cutting the pace for any loss while short of the base | As many failed, at a lower efficiency. |

## Fewer judges

Each rule was switched off by itself, on six to eight seeds of the scenarios that it was written for.

| rule | with it, and without | now |
| --- | --- | --- |
| A running share of late frames from other parents, which told the origin whose link was narrow | `origin-line`: efficiency 0.558, and 0.566 | the common queue |
| A spell of late frames from a sole source, which limited the layers | narrow runs that fail: 55 of 96, and 48 | deleted |
| A narrow download that is also repairing bears with a silent origin | 55, and 57 | any narrow one does |
| The origin hangs up on a child whose slices are stuck | `origin-line`: 0.558, and 0.562 | deleted |
| A parent whose block is overdue is asked for no more | fallen uplinks that fail: 60 of 104, and 64 | kept |
| Slices with no receipt cut the uplink's estimate | 60, and 62 | kept |

**Open.** In a rush into a tight mesh, a third of the viewers take their parents' overfull uplinks for a narrow download, for about 15 s. They meet no common queue, so they keep their parents, but they set a pace.
Links of under 350 kbit/s behind short buffers still lose bases.
