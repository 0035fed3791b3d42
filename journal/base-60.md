# base-60: On real links, a narrow download gets little of the base

**Found by** an independent tester of the mends to [base-2](base-2.md), which had only been simulated. It is older than the last of them.

**Open.** Real `watch` processes were put behind `tc tbf` on their downloads, with the buffer of 200 ms that the simulator assumes. Six other viewers gave 2 Mbps each, and missed nothing. Each figure is of one viewer, for 80 s.

| base, and segment | download in kbit/s: skipped, of those reported |
| --- | --- |
| 400 kbit/s, 1 s | 560: 50 of 52; 620: 51 of 60; 700: 8 of 75; 800: 2 of 70; 1,000: 4 of 76; 1,500: none |
| the same, with a buffer of 1.5 s | 560: 27 of 74; 620: 37 of 76; 700: none |
| the same, with `--download-mbps` at 95% of the link | 560: no picture; 620: 25 of 63; 700: none |
| 200 kbit/s, 1 s | 300: 65 of 70; 350: 47 of 64; 400: 19 of 67 |
| 150 kbit/s, 250 ms | 217: 270 of 299; 260: 268 of 321; 300: 165 of 311 |

**Cause.** Requests are limited by a rate, which for the base is 1.5 times its own, and not by how much is on its way. A viewer that is behind, as every newcomer is, so asks for more than its link carries.
The link of 560 kbit/s was always full, dropped 60 packets a second, and a third of the video that crossed it was of use. Parents send again what is dropped, while the viewer gives the requests up, asks others, and changes parents.
The simulator's download drops nothing: a message keeps its place in the queue, and its sender pays for the repair. So `narrow-download` passes.

| tried, on real processes | skipped at 560, 620 and 700 kbit/s |
| --- | --- |
| a least window of two packets in SCTP | no better |
| the base asked for at 1.1 times its rate | 24%, 21%, 4% |
| no more than 0.3 s of the base on its way, always | 3%, none, none; but no wide link could live with that |
| no more than 0.25 s of the link, after a jam that showed it to be narrow | 45 to 99%, 1 to 15%, none, in four runs |

The last is the mend to build on. It comes too late for the narrowest, whose jam shows as loss and may go unnoticed for 10 s. It was not kept: it left a viewer under 99% in `TestSimulatedNarrowDownloadsGetTheBase`,
what it costs in a tight or distant mesh is not known, and the simulator must drop packets on the way down before it can judge the gain.

**Tried, and taken out.** c946344 asked a link that seemed to drop packets for its blocks one by one, at 1.2 times the base's rate, with 0.4 s of it on the way. Skips fell to 1 of 77 at 560 kbit/s, and to 69 of 304 at 217; at 300 it
still failed. But its sign of loss, that two frames in five are late, is also given by a wide link that is far away: [base-61](base-61.md). The pace works, and wants a better sign. That commit's version of this entry has the variants that lost.

**Test.** `TestANarrowDownloadIsAskedForNoMoreWhileNothingComes` is expected to fail.
