# base-60: On real links, a narrow download gets little of the base

*The rules and tests named here are superseded by [one window of bytes](../download-window.md).*

**Found by** a model's independent test of the mends to [base-2](base-2.md), which had only been simulated. It is older than the last of them.

**Showed.** Real `watch` processes were put behind `tc tbf` on their downloads, with the buffer of 200 ms that the simulator assumes. Six other viewers gave 2 Mbps each, and missed nothing. Each figure is of one viewer, for 80 s.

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

The last comes too late for the narrowest, whose jam shows as loss and may go unnoticed for 10 s. It was not kept: it left a viewer under 99% in `TestSimulatedNarrowDownloadsGetTheBase`,
what it costs in a tight or distant mesh is not known, and the simulator must drop packets on the way down before it can judge the gain.

**Tried, and taken out.** c946344 asked a link that seemed to drop packets for its blocks one by one, at 1.2 times the base's rate, with 0.4 s of it on the way. Skips fell to 1 of 77 at 560 kbit/s, and to 69 of 304 at 217; at 300 it
still failed. But its sign of loss, that two frames in five are late, is also given by a wide link that is far away: [base-61](base-61.md). That commit's version of this entry has the variants that lost.

**Mended, in part,** with that pace and a better sign (`core/peer/downlink/spill.go`). On a narrow link even the adverts that are not lost meet a queue; on a wide, lossy one they do not.
So a link is **shallow** if, in two seconds out of ten, two adverts in five were 120 ms late and hardly any came within 60 ms. It must not have lately carried over 2.2 times the base,
and it must have three parents, most of them under 250 ms away. It stays so while its estimate is narrow, unless its queue stays over 300 ms. Such a viewer:

- makes a round every 30 ms, so that it asks for blocks one by one, and for the base at 1.2 times its rate, or within the estimate;
- asks for no more while 0.4 s of the base is on its way, beyond each parent's round trip and sending time;
- has two requests open with a parent, and more only for distance;
- passes over a base that it could not finish at the base's own rate.

Real processes again, for 80 s, with a round trip of 10 ms, on busy cores. There was one run before, and three after.

| base, segment and buffer | download in kbit/s | skipped before | after |
| --- | --- | --- | --- |
| 400 kbit/s, 1 s, 200 ms | 560 | 51 of 52 | none |
| | 620 | 40 of 59 | none |
| | 700, 800 and 1,000 | 4 of 232 | 2 of 689 |
| | 620, and 300 ms away | 50 of 57 | **130 of 205** |
| 400 kbit/s, 1 s, 1.5 s | 560 | 79 of 80 | **27 of 207** |
| | 620 | none | 4 of 222 |
| 200 kbit/s, 1 s, 200 ms | 300 | 71 of 72 | 9 of 214 |
| | 350 | 33 of 63 | **45 of 185** |
| | 400 | 30 of 73 | 1 of 221 |
| 150 kbit/s, 250 ms, 200 ms | 217 | 267 of 287 | **567 of 828** |
| | 260 | 257 of 301 | **117 of 893** |
| | 300 | 139 of 306 | 5 of 895 |

[base-61](base-61.md)'s four links skipped none of 396 with this mend, 1 of 1,185 just before the rule for long queues, and 5 of 2,376 without it. None was ever taken for shallow. Nor were links with 15% loss and up to 150 ms of jitter, or ones shared with a TCP download.

| tried on the way | what happened |
| --- | --- |
| prompt is 25 ms, at any distance | The best for narrow links, far ones too. But a wide link with 15% loss, 300 ms and 100 ms of jitter skipped 87 of 93. |
| the same, only under 250 ms | That link was safe, but the same at 100 ms skipped 32 of 100. |
| going by the mean rate, from a single second | Newcomers with 1.5 Mbps or more were taken for shallow in the simulator. |
| with no rule for long queues | Wide links whose way down grew by 500 ms skipped up to half, in `TestALongerWayDownDoesNotCostTheBaseInAMesh`. |

**Cost.** A shallow link catches up more slowly, and its viewer makes four times the rounds. A near link with much loss and jitter may be taken for one, and is then held to the base until its estimate has grown.
A link with 25% loss and 100 ms of jitter was, twice, for 10 and 18 s. At 500 viewers, `rtc-cup-final`, `rtc-tight` and `hostile` scored as before (simulated, seed 23, before the rule for long queues). No browser was put behind a narrow link.

**Open.** The rows in bold, and some skips in the others. Until the sign has shown, a link is asked for too much, even if it was said to be narrow; and a far one may never show it.
At 217 kbit/s, small packets leave nothing to catch up with. The simulator's download still drops nothing.

**Tests.** `downlink/spill_test.go` and `fetch/shallow_test.go`. `TestANarrowDownloadIsAskedForNoMoreWhileNothingComes`, whose link has shown no sign, is still expected to fail.
