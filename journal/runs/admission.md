# Admission in release 0.1

The simulated runs behind [admission control](../admission-control.md).

## The lowest cover

`base-only` at 10,000 viewers, seed 101, with every upload scaled down, for 200 s at c42852f:

| cover | queued | under 99% |
| --- | --- | --- |
| 1.31 (as it is, in full) | nobody | 0; at 9a6e759, 2, 0 and 0 on seeds 101 to 103 |
| 1.26 | a few, wrongly | 69 |
| 1.24 | 1.5% of viewing time | 0 |
| 1.21 | 4.6% | 0 |

So the promise held from 1.31, and not the 1.0 that we would like. Headers and control take 0.09 of that; the rest is slow uplinks that cannot be kept
busy, and the error of the reading. The two on seed 101 skipped nothing. They were newcomers, queued for 9 and 10 s at a true cover of 1.30, whose
first picture came 2 s after it was owed.

## A stand-in for 200,000

`overload` at 200,000 takes four core-hours. The stand-in takes seven core-minutes: 12,000 viewers, a 3 Mbit/s origin so that a block has as far to
go, and the crowd at 45 s of 115. The fixes are [in the journal's order](../admission-control.md#bugs-that-need-100000-viewers-to-show).

| | under 99% | evicted |
| --- | --- | --- |
| the stand-in, after the first two fixes | 4 | 37 |
| after the next two, and with the tracker given room | 0 | 0 |
| 200,000 in that short form, at ceeaea0 with the threshold at 1.20 | 2 | 0 |

The two were the halved estimate. The stand-in misleads in two ways. Its tracker has a twentieth of the upload but the same 200 returns a second, and
kept newcomers waiting for 10 s. And with seven copies, one slow child of the origin delays a segment for everyone, which 150 copies average away.

## The last one in 400,000

Near misses on the stand-in at 30,000. All three that were traced were phones in their first 15 s of picture, whose links added up to just under a
base layer.

| viewer-seconds | with nothing whole | with one segment whole | efficiency |
| --- | --- | --- | --- |
| as it was | 7 | 23,596 | 0.756 |
| a parent or two more, for a viewer whose links are thin | 16 | 13,391 | 0.743 |
| **no deference after the first picture, for the light** (12f3baa) | 0 | 12,501 | 0.749 |
| both | 0 | 7,877 | 0.736 |

## Earlier losses

Twelve variants of the tight scenarios were run before the first of this work (3545051) and near its end (690b52e or just after), once each:
2,000 viewers, a weak origin, a ramp of 30 s and scoring from 45 s. These four were clearly worse.

| variant | before | after |
| --- | --- | --- |
| `base-only` with unknown rates, 1.5% loss and round trips up to 250 ms: under 99% | 8 | 88, seemingly from that opening swing |
| `overload` on the same network: under 99% | 123 | 300 |
| `overload` with a crowd at 150 kbit/s, in 10 s: efficiency, and evicted | 0.721, 24 | 0.642, 140 |
| `base-only` with layers of 300, 100, 300 and 1,000 kbit/s: efficiency | 0.844 | 0.811 |

No single constant that we put back restored the first or the last. The first two were later [traced to the measuring of
uplinks](../bandwidth-estimation.md#a-cut-that-silenced-the-uplink), and are all but gone.
