# Estimating a viewer's upload and download

**Decided.** Rates are measured by one-way delay. Adverts and blocks carry their sender's clock; a child learns the link's shortest delay, and returns
each block's excess with its next request, for four bytes. The same code then works in the lab, behind a kernel's shaper and in a browser. The upload
estimator described here, the *gauge*, is **superseded by [the pacer](packet-overhead.md#the-pacer)**, which keeps these receipts.

**Problem.** A viewer does not know its rates, and they change. It must send as fast as the link goes and no faster, because a queue in the modem
delays its own requests and everyone else in the house.

| not built | why |
| --- | --- |
| Back-pressure from the driver | Exact in the lab, but a real queue is in the modem, where no socket can see it |
| A window, with an acknowledgement for each block | Robust, but one more message a block: about 0.5% of upload |

**What failed.** Efficiency is for `rough`, at 1,000 viewers.

| fault | sign | mend |
| --- | --- | --- |
| The ring of blocks in flight covered 0.3 s at the origin's rate, so no receipt ever matched | 1% of resends filled its queue | time one block in 30 ms |
| The estimate grew whenever there was no queue | slow uplinks read 1.6 times the truth | only a busy run without a queue counts; 1.2 times, and 0.89 |
| Blocks sent before a cut were judged by the new rate | every cut came twice, on [real uplinks](#behind-real-uplinks) | ignore them |
| Small steps near the limit | 30 s after a throttle ended, the slowest were at a quarter | steps grow again once the old limit is well passed |
| On a slow uplink, handshakes that overtake a block looked like a queue | 0.2 Mbit/s read as 0.15 | allow for 2,500 bytes |
| One child that denied all delay became the reference for the next rate | a quarter too low | rate from the median receipt |
| At 50 kbit/s no block gets out, so no receipt comes | the viewer choked on its own requests, and then on dialling | time the requests for manifests; ask for fewer layers; dial less |
| A full downlink looked like silent parents | it asked again, and lost seven seconds of base | excuse parents the viewer's own queue |
| With one parent, adverts wait behind two seconds of blocks, so a cut download went unseen; and the base was asked for last | a browser skipped in 6 runs of 10 | judge by blocks too; in one pipe, the base first: 0 in 15 |

`scenarios/extra/choke.toml` cuts three viewers in ten to a tenth of their upload, some to 32 kbit/s. Of 1,000, 15 fell under 99% before the mend for
50 kbit/s, 28 with half of it, and 8 after, since noticing took up to eight seconds. [Later none did](congested-uplinks.md). Where most children have
slow downlinks the median read low: such an audience went from 0.90 to 0.86.

## Behind real uplinks

`make test-netns` puts twelve real viewers behind NATs, two of which only TURN can cross, 10 to 60 ms from the origin, on kernel-shaped uplinks of 0.6
to 5 Mbps with a second of buffer. After 90 s one uplink doubles and another halves. Each home's median estimate over 45 s, before and after, must be
within 20% of the truth: 24 medians a run. The test never changed, and the load was 20 to 90 on 32 cores.

| the system | runs passed | worst median | what was wrong |
| --- | --- | --- | --- |
| the first estimator | 0 of 1 | 1.52 | a half-idle uplink's estimate kept growing |
| the estimator of ef9fa9f | 0 of 1 | 0.55 | slow homes read 0.76 to 0.79, and fast ones swung widely |
| with overhead counted (2406110) | 0 of 1 | 0.60 | fast homes still swung |
| and SCTP's own least timeout | 1 of 1 | 0.99 | the same swings, for less of the run |
| and a 72 kB least window as well | 0 of 1 | 0.50 | the same swings |
| 2406110, ignoring blocks sent before a cut | 0 of 1 | 0.79 | |
| 2406110, steps of at most 5% | 1 of 1 | 0.85 | a tenth of the time at about half the truth |
| 2406110 with **both** | 3 of 3 | 1.04 | |

- **Slow homes were right, about the wrong thing.** At 600 kbit/s, a quarter of the uplink goes on acknowledgements and headers. The core plans with
  what is left, and `watch` now adds the overhead to what it shows.
- **Fast homes swung** between a quarter of the truth and one and a half times it, every ten seconds. We wrongly blamed SCTP, and changed two
  settings. Growth of 20% an epoch overshot, and blocks sent then cut the rate a second time. The simulator hid it: `sim rough --viewers 600` gives
  0.901 before both fixes and 0.899 after.

In the last two runs nobody skipped, medians were 1.00 to 1.03 of the truth, and each home was within 0.82 to 1.15 for four fifths of the time. But
the queue's median was 43 to 150 ms, and in the slowest homes over 200 ms for a tenth of the time: one 16.8 kB block is 224 ms of that uplink. Three
runs in which the whole machine froze are left out; homes skipped about seven segments, and recovered in the one that lasted.

## A cut that silenced the uplink

Tight meshes with unknown rates lost the base in their first minute, and we wrongly blamed [a swing in
admission](admission-control.md#the-opening-swing). In the explorer's seed 15905, a viewer with 213 kbit/s cut its guess of 640 to 97, and paused
until the queue should have drained *at 97*. That took nine seconds, and the queue had gone in one. The receipts that showed it were the ones that we
had taught it to ignore. A link with a queue is never idle, so since 4641a2b those receipts give its rate, undo a cut that went too deep, and shorten
the pause. Seven hard seeds, six times each:

| | failed runs, of 42 |
| --- | --- |
| as it was | 31 |
| revising only the pause | 27 |
| **and the rate, by how the queue drains** | 18 |
| and reckoning the first pause from the newest receipt | 18; not kept |

One viewer of 400,000 was evicted (`overload` at 200,000, aeaf719, seed 401) because it had 300 kbit/s and believed 155. At 5,000 viewers low
estimates had two causes: children who left without a last receipt, and one delayed block, which could cut the estimate by 60%, to climb by 1% a step.
Since aa74021, blocks to a child that has gone do not count, and a block that outruns the estimate by 1.4 times, not 2, raises it. At 12,000,
viewer-seconds under 0.6 of the truth fell from 2,948 to 184.

**Result.** `base-only` and `overload` with 2,000 viewers arriving in 30 s, a 10 Mbit/s origin, unknown rates, 1.5% loss and round trips up to 250 ms,
scored from 45 s to 181 s. Seeds 1 to 3, not tuned on; the other changes up to e347271 share the credit.

| | aeaf719 | e347271 |
| --- | --- | --- |
| `base-only`: viewers under 99% | 355, 291, 514 | 0, 0, 2 |
| efficiency | 0.755 | 0.762 |
| `overload`: viewers under 99% | 32, 15, 10 | 0, 2, 0 |
| efficiency | 0.738 | 0.761 |

It also strengthened the lab's adversaries, who run our peer and had been throttling themselves: `hostile` at 2,000 fell from 0.854 and 0.857 to 0.843
and 0.846 (seeds 1 and 2), and gives 0.853 and 0.855 with the old rule for them alone. We left them strong.

## The download

*Superseded by [one window of bytes](download-window.md).*

`swarm rough --viewers 2000 --seed 301` once left a viewer under 99% (7b4ef4d). We wrongly suspected the machine. `scenarios/extra/narrow.toml`
reproduces the likely cause in `sim`: all 12 skips of nine seeds were by viewers whose download had just been halved. Two things were mended in
0e3b992, at a price to the worst 1% ([the runs](runs/swarm.md#one-viewer-in-rough), with two variants that lost).

- **The estimate grew untested**, once to 125 Mbit/s on a link of 1.7. A jam could only halve it, so the way back took up to 3.5 s. A cut is now
  limited by the last jam's rate.
- **Asking at exactly the link's rate keeps the queue**, and the advert, manifest and base each wait in it in turn. Behind a queue of 240 ms a viewer
  now asks only for the base. Most parents must show it: at first any two adverts did, which a liar could fake.
