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

**Left.** The whole `overload`, at 200,000 on a fresh seed, still had one such viewer: a phone that missed three segments just after it left the
queue. We did not trace it. The first 25 s of a steep ramp into a tight mesh still swing: at 200,000 the median reading went 1.0, 1.6, 1.15, 1.3, and thousands
of early viewers skipped or were queued. No scenario scores that time, but a real audience would see it.

**What got worse.** Twelve variants of the tight scenarios were run before this work (3545051) and near its end (690b52e or just after), once each:
2,000 viewers, a weak origin, a ramp of 30 s and scoring from 45 s. These four were clearly worse, and are not mended.

| variant | before | after |
| --- | --- | --- |
| `base-only` with unknown rates, 1.5% loss and round trips up to 250 ms: under 99% | 8 | 88, seemingly from that opening swing |
| `overload` on the same network: under 99% | 123 | 300 |
| `overload` with a crowd at 150 kbit/s, in 10 s: efficiency, and evicted | 0.721, 24 | 0.642, 140 |
| `base-only` with layers of 300, 100, 300 and 1,000 kbit/s: efficiency | 0.844 | 0.811 |

No single constant that we put back restored the first or the last.
