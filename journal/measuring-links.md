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
