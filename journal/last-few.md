# The last few viewers

**Problem.** At 200,000, `base-only` left 3 viewers under 99% of the base, and `overload` left 17 and evicted 121. We had put that down to
the error of the cover's reading being as wide as its margin ([admission.md](admission.md)), and planned to have the tracker supply a
better one. Before building that, we printed the true cover beside the spread of the readings each second, and kept every viewer's last
20 seconds to dump when it first skipped.

The readings were good: from the 1st to the 99th percentile, within 2% of their median. The tracker's figure would have mended
none of what follows, and was not built. Each failure was a bug that needs some 100,000 viewers to show once.

| what the trace showed | cause | fix |
| --- | --- | --- |
| A newcomer's first reading was 0.39, with every parent saying 1.3. | The tracker had referred it to the origin, which answered first. So it took itself for the first viewer, and founded a tide of its own. | It hears out those that it has dialled (ba1971f). |
| All through the ramp, the median read 1.24 against a true 1.30. | A newcomer takes links two seconds before it gives any. | A parent counts what its childless children promise, up to the supply each, so that a liar can only make itself average (ba1971f). The median became 1.26, and newcomers' own 1.29. |
| A first picture, then a skip a second later, then the queue. This was every eviction that we looked at. | The wait for a safe start ran from joining, so it had run out for anyone back from the queue, or kept waiting by the tracker. | One that was queued waits until three segments are whole, however long that takes (695f3ce). |
| Let in, and still on four parents five seconds later. | It had spent its allowance of handshakes on children to help. | It saves six (695f3ce). |
| A 300 kbit/s phone that believed in 150, then 75. | Silence from children halved the estimate after 1.5 s, but a child may sit on a receipt for 2. | Three seconds (2c4218d). |
| The same few hundred viewers in and out of the queue for half a minute. | One that had ever had a picture went back for eight old segments, fell behind and gave up. | It does not (f9c80d0). |

**A stand-in for scale.** A run of `overload` at 200,000 takes four core-hours. Ours had 12,000 viewers, a 3 Mbit/s origin so that a block has
as far to go, and the crowd at 45 s of 115. It takes seven core-minutes.

| | under 99% | evicted |
| --- | --- | --- |
| the stand-in, after the first two fixes | 4 | 37 |
| after the next two, and with the tracker given room | 0 | 0 |
| 200,000 in that short form, at ceeaea0 with the threshold at 1.20 | 2 | 0 |

The two were the halved estimate. [docs/results.md](../docs/results.md) has the whole scenarios, on the final code.

The stand-in misleads in two ways. Its tracker has a twentieth of the upload but the same 200 returns a second, and so kept newcomers
waiting for 10 s. And with seven copies, one slow child of the origin delays a segment for everyone, which 150 copies average away.

**What failed.** Giving queued children of the origin no offers, without also giving their places to others. The stand-in collapsed, with
16,860 viewers under 99%. They now lose their places to the next comer instead (ceeaea0).

**The threshold.** With a quicker mesh ([what-earns-its-place.md](what-earns-its-place.md)), the 1.20 that once collapsed at 200,000 carries
315,000 viewers. On the stand-in it gives 0.731, against 0.707 for 1.22. We did not try lower at full size.

## The last one

The whole `overload`, at 200,000 on a fresh seed, still had one such viewer: a phone that missed three segments just after it left the
queue. One in 400,000 is too rare to tune by, so we traced near misses: viewers whose next segment was not yet whole, on the stand-in at 30,000.
All three were phones in their first 15 s of picture, whose links added up to just under a base layer. Each still gave up a few points of
priority as a [poor newcomer](crowds.md), and so lost every tie. That is meant to make it step back into the queue, which one so light never does.

| viewer-seconds | with nothing whole | with one segment whole | efficiency |
| --- | --- | --- | --- |
| as it was | 7 | 23,596 | 0.756 |
| a parent or two more, for a viewer whose links are thin | 16 | 13,391 | 0.743 |
| **no deference after the first picture, for the light** (12f3baa) | 0 | 12,501 | 0.749 |
| both | 0 | 7,877 | 0.736 |

## The opening swing

The first 25 s of a steep ramp into a tight mesh swing, with a period of about 11 s. The reading falls, half the audience queues itself, the
reading overshoots, and they all come back. No scenario scores that time, but a real audience would see it. Part of it is physical: a mesh
that grows by a seventh each second, with a cover of 1.3, really is short, since newcomers give nothing at first.

The table is `base-only` with 1,000 viewers arriving in 30 s, unknown rates and a rough network, scored from 12 s: the base on time, over two to four seeds. Only the last row was committed.

| | | |
| --- | --- | --- |
| as it was (da9a16d) | 0.75 | |
| counting what a newcomer promises for 4 s, not 2 | 0.83 | But it over-reads a poor crowd: `overload` on that network went from 13 under 99% to 1,356 |
| the same, only for those who bring most of a base | 0.79 | and there from 12 to 1,127, on another seed |
| nobody is queued who brings one base layer | 0.85 | Not taken: an audience of such viewers would have no admission at all |
| founders who start lower, and a supply that rises more slowly | 0.70 | |
| **no haste and no second layer for 10 s after the mesh was full** (fcc0b2d) | 0.80 | Against 0.75 at 8b75be8, over four seeds |

The last is safe, and small. With 2,000 viewers scored from 45 s, it took those under 99% from 518, 49, 675 and 34 to 117, 58, 308 and 36. **The swing is not cured.**

## Earlier losses

Twelve variants of the tight scenarios were run before the first of this work (3545051) and near its end (690b52e or just after), once each:
2,000 viewers, a weak origin, a ramp of 30 s and scoring from 45 s. These four were clearly worse.

| variant | before | after |
| --- | --- | --- |
| `base-only` with unknown rates, 1.5% loss and round trips up to 250 ms: under 99% | 8 | 88, seemingly from that opening swing |
| `overload` on the same network: under 99% | 123 | 300 |
| `overload` with a crowd at 150 kbit/s, in 10 s: efficiency, and evicted | 0.721, 24 | 0.642, 140 |
| `base-only` with layers of 300, 100, 300 and 1,000 kbit/s: efficiency | 0.844 | 0.811 |

No single constant that we put back restored the first or the last. The first two were later [traced to the measuring of uplinks](measuring-links.md#a-cut-that-silenced-the-uplink), and are all but gone.
