# base-60: On real links, a narrow download gets little of the base

**Found by** an independent tester of the mends to [base-2](base-2.md), which had only been simulated. It is older than the last of them.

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

A jam was also noticed only if every frame was late. A short buffer drops packets, the senders pause, and some frames are then prompt.

**Mended, in part.** A link is **shallow** if it was said to be narrow, or if for a second two frames in five were late, while it carried over half of what the base needs
and had not lately carried twice that. It stays so while its estimate is narrow. Such a viewer:

- makes a round every 30 ms, so that it asks for blocks one by one, and for the base at 1.2 times its rate, or within the estimate;
- asks for no more while 0.4 s of the base is on its way, beyond each parent's round trip and sending time;
- has two requests open with a parent, and more only for distance;
- passes over a base that it could not finish at the base's own rate.

| base, and segment | download in kbit/s: skipped, of those reported, in each run of 80 s |
| --- | --- |
| 400 kbit/s, 1 s | 560: 1 of 77, 1 of 78; 620: 4 of 74, 1 of 76; 700: none, none |
| 200 kbit/s, 1 s | 300: **48 of 60**, and 1 of 25 after **about 50 s with no picture**; 350: 2 of 76, none; 400: 9 of 76, none |
| 150 kbit/s, 250 ms | 217: **69 of 304**; 260: 24 of 316; 300: none |

These links had almost no round trip, and the cores were busy. Longer round trips have only been simulated.

| tried on the way | what happened |
| --- | --- |
| a bound on what is on its way, of 0.06 to 0.12 s, with no slower pace | Hardly a packet was dropped, but a quarter of the link was idle while requests waited at parents. Half was still skipped at 560. |
| the pace, with no such bound | 35 of 48 skipped at 560 |
| a least time-out of 700 ms in SCTP | no better |
| a link is shallow however little it carried | The best on real links: 1 and 4 skips at 300, and one in all with a base of 400. But slow parents made wide links seem shallow, and `two-fast-late` failed. |
| the four rules for every link that is thought narrow | `two-fast-late`, with `rates_known = false`, left someone short on 16 seeds of 144. It is 4 before the mend, and 4 with it. |

**Cost.** A shallow link catches up more slowly, and its viewer makes four times the rounds. A wide link whose parents are all slow can still be taken for one, until its estimate has grown.

**Open.** A newcomer asks for all that it can, and can so swamp a thin link that under half of the base gets through. That is not taken for a shallow link, which is probably why the runs at 300 failed; they were not traced.
It needs a sign of loss that slow parents cannot give, such as late adverts from most parents, or a count of gaps from the transport.
At 217 kbit/s, small packets take about 55, which leaves nothing to catch up with. And the simulator's download still drops nothing.

**Tests.** `TestALinkThatDropsPacketsIsFoundToBeNarrowUnlessItHasCarriedMore`, `TestANarrowDownloadIsAskedForNoMoreWhileNothingComes`, `TestANarrowDownloadAsksForItsBlocksOneByOne`,
`TestANarrowDownloadPassesOverABaseThatItCannotFinish`, `TestAJamInWhichLittleCameIsNoReasonToAskForLess`. `TestALinkTooSwampedToCarryHalfTheBaseIsFoundToBeShallow` is expected to fail.
