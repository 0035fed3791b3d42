# Measuring a link that nobody has described

**Problem.** A viewer does not know its upload, and both its rates change. It must send as fast as the link goes and no faster, because a
queue in the modem delays its own requests, and everyone else in the house.

**Options.**

- *Back-pressure from the driver.* Exact and instant in the lab, but a real queue is in the modem, where no socket can see it. Not built.
- *A window with an acknowledgement for each block.* Robust, for one more message a block: about 0.5% of upload. Not built.
- **Timestamps.** Every advert and block carries its sender's clock. A child learns the link's shortest delay from adverts, and returns
  each block's excess with its next request, for four bytes. The same code then works in the lab, behind a kernel's shaper and in a browser.

**What failed.** Efficiency is for `rough`, at 1,000 viewers.

| fault | sign | mend |
| --- | --- | --- |
| The ring of blocks in flight covered 0.3 s at the origin's rate, so no receipt ever matched | 1% of resends filled its queue | time one block in 30 ms |
| The estimate grew whenever there was no queue | slow uplinks read 1.6 times the truth | only a busy run without a queue counts; 1.2 times, and 0.89 |
| Blocks sent before a cut were judged by the new rate | every cut came twice, on [real uplinks](real-uplinks.md) | ignore them |
| Small steps near the limit | 30 s after a throttle ended, the slowest were at a quarter | steps grow again once the old limit is well passed |
| On a slow uplink, handshakes that overtake a block looked like a queue | 0.2 Mbit/s read as 0.15 | allow for 2,500 bytes |
| One child that denied all delay became the reference for the next rate | a quarter too low | rate from the median receipt |
| At 50 kbit/s no block gets out, so no receipt comes | the viewer choked on its own requests, and then on dialling | time the requests for manifests; ask for fewer layers; dial less |
| A full downlink looked like silent parents | it asked again, and lost seven seconds of base | excuse parents the viewer's own queue |
| With one parent, adverts wait behind two seconds of blocks, so a cut download went unseen; and the base was asked for last | a browser skipped in 6 runs of 10 | judge by blocks too; in one pipe, the base first: 0 in 15 |

**Left.** `scenarios/extra/choke.toml` cuts three viewers in ten to a tenth of their upload, some to 32 kbit/s. Of 1,000 viewers, 15 fell under
99% before the mend for 50 kbit/s (and 28 with half of it, before dials were limited), and 8 still did, since it took up to eight seconds to notice. [None does now](choked-uplinks.md). Where most children have slow downlinks, the
median reads a little low: a test audience of that kind went from 0.90 to 0.86.

## A cut that silenced the uplink

**Problem.** Tight meshes with unknown rates had long lost the base in their first minute, and we had blamed [a swing in admission](last-few.md#the-opening-swing). Tracing a seed of the fault explorer (15905)
receipt by receipt showed something else. A viewer with 213 kbit/s began at the guess of 640, and cut that twice, to 97. It then paused until the queue should have drained *at 97*,
counting all that it had sent since, and sent no block for nine seconds. The queue had gone in one. The receipts that showed this were for blocks sent before the cut, which we had
taught it to ignore (the third row above).

**Mend** (4641a2b). While there is a queue the link is never idle, so those blocks leave at exactly its rate. A cut now stops at that rate, a cut that went too deep is undone, and each
such receipt brings the end of the pause up to date. On working trees, with seven hard seeds run six times each:

| | failed runs, of 42 |
| --- | --- |
| as it was | 31 |
| revising only the pause | 27 |
| **and the rate, by how the queue drains** | 18 |
| and reckoning the first pause from the newest receipt | 18; not kept |

**Two more, found by one eviction** (aa74021). In `overload` at 200,000, one viewer of 400,000 lost its place (aeaf719, seed 401). Replayed, it had 300 kbit/s and believed 155. So it took itself for a burden, asked behind
everyone, starved and stepped back. We did not log its gauge; at 5,000 viewers, low estimates had two causes. Children who left without a last receipt made the uplink look stuck, and one block held up, probably by
handshakes, could cut it by 60%, from which it climbed by 1% a step. Blocks sent to a child that has gone no longer count, and a block that outruns the estimate by 1.4 times, not 2, raises it.
At 12,000 viewers, the viewer-seconds spent under 0.6 of the true upload fell from 2,948 to 184.

**Result.** `base-only` and `overload` with 2,000 viewers arriving in 30 s, a 10 Mbit/s origin, unknown rates, 1.5% loss and round trips up to 250 ms, scored from 45 s to 181 s.
Seeds 1 to 3, not tuned on; the other changes up to e347271 share the credit.

| | aeaf719 | e347271 |
| --- | --- | --- |
| `base-only`: viewers under 99% | 355, 291, 514 | 0, 0, 2 |
| efficiency | 0.755 | 0.762 |
| `overload`: viewers under 99% | 32, 15, 10 | 0, 2, 0 |
| efficiency | 0.738 | 0.761 |

**It made the lab's adversaries stronger.** `hostile` at 2,000 fell from 0.854 and 0.857 to 0.843 and 0.846 with aa74021 (seeds 1 and 2). The adversaries run our own peer, and their victims hang up on them
without a receipt, so they had been throttling themselves. With the old rule put back for them alone, it gives 0.853 and 0.855. We left them strong: a real one would not oblige.
