# One window of bytes for the download

**Decided.** A viewer keeps one window of bytes on their way, and one estimate of the rate that its download carries (`core/peer/downlink`).
That replaces two rate limits, and the rules for links that were jammed, shallow, swamped, brimming or held up. It supersedes the mends in [base-60](base-60.md) and [base-86](base-86.md).

**Problem.** Requests were limited by a rate. A viewer that was behind asked for more than its link carried, the router dropped the excess, and the viewer asked again elsewhere.
The simulator hid that, since its download dropped nothing. On real links it was worse than we knew: viewers with 2.2 and 3.4 Mbps ended up at the base.

## The simulator first

What does not fit in a download's buffer is now dropped. It comes again after SCTP's wait, perhaps to a buffer that is still full, and holds up its channel (`lab/link/overflow.go`).
With the old rules the simulator is then harsher than real processes on narrow links, and about as harsh behind a buffer of 60 ms.
It is still kinder to the old rules on links of 2 to 4 Mbps behind 200 ms: 39 drops a second against 77 to 90. It does not resend what was only late, and a repair comes even if its sender has since crashed.

## The design

- The window is the delivered rate, times the time that a request takes apart from delays on the way down, times a gain. Each block's stamp gives that time, so a wait at a parent enlarges the window and the viewer's own queue does not.
- The link is full when every frame for 250 ms has queued. The gain then falls to 1, and what came through is a sample of the rate. Requests are also spread out at that rate.
- Delays count from the least of the last 3 s, so a longer path soon stops counting.
- A better link is found from bursts that would have queued at the old rate, and not by trying a layer.

## Results

Real `watch` processes behind `tc tbf`, with no added delay, beside six viewers with 8 Mbps of upload. The base is 400 kbit/s. Each figure is of one viewer, in one run of about 85 s.
"After" is the commit "Bound a viewer's requests by one window of bytes", shortly before it was finished, and so without the later mend for false limits.

| download, Mbps | 200 ms of buffer, before | after | 60 ms, before | after |
| --- | --- | --- | --- | --- |
| 0.52: skipped; first picture | 2 of 74; 15 s | 1 of 78; 12 s | 47 of 60; 29 s | 31 of 86; 3 s |
| 0.56, two viewers | 1 of 157; 8 to 10 s | 0 of 169; 3 to 4 s | 101 of 110; 26 to 39 s | 7 of 164; 6 s |
| 0.62, 0.7 and 0.8 | 5 of 241 | 0 of 245 | 94 of 184 | 3 of 247 |
| 1.2, 2.2 and 3.4: usual layers, of 2, 3 and 4 that fit | 1, 1, 1 | 2, 3, 4 | 1, 1, 1 to 2 | 2, 3, 3 |
| their drops a second | 13, 90, 77 | 5, 3, 6 | 24, 116, 41 | 20, 42, 7 |

With the mend for false limits, one more run behind 200 ms skipped nothing on any of these links, with the same layers. First pictures took up to 5.4 s.

Simulated, with 16 to 30 such viewers among 40 to 60, on the one seed that was tuned on. Other changes to the core came between the two columns.

| download | before | after |
| --- | --- | --- |
| 1.4 times the base: base missed | 21% | 0 |
| the same at a delay of 4 s; behind 1.5 s of buffer | 31%; 11% | 0; 0 |
| the same, 300 ms away | 99% | **6%** |
| the same, behind 60 ms of buffer | 100% | **78%** |
| 1.25 times the base | 68% | **3%** |
| 1.5 to 1.75 times a base of 200; of 150 in segments of 250 ms | 47%; 80% | **1%; 15%** |
| 1 to 4.4 Mbps: played, of the cap; switches a minute | 0.68; 11.5 | 0.94; 1.3 |
| 2 to 2.8 Mbps, with an upload of 8 to 25 | 0.64; 13 | 0.87; **6.8** |
| wide, 150 to 300 ms away, losing 15%: viewers under 99%, of 10 | 0 | **1 or 2** |

## What was tried

| tried | what happened |
| --- | --- |
| Room in the window for the base however late blocks are | Repairs enlarge the window, which causes more. At 1.4 times the base, 80% was missed, and none without it. |
| Asking for the base at 1.1 times its rate beyond the window | Far narrow links missed 53%, and not 12%. |
| A window with no pacing | Behind 60 ms of buffer 35% was missed, and not 12%. |
| The best half second as the rate, as in BBR | What waits for a repair is handed over at once: a link of 0.56 Mbps showed 1.9. |
| Trying one more layer after 4 to 32 s without a queue | A failed try is often played. There were 2 to 3.5 switches a minute, against 0.1 with the test by bursts. |
| Having a narrow newcomer stock up before its first picture | It starts too late: 14% missed at 1.25 times the base, and not 1%. |
| Always leaving the way down out of receipts | In a tight mesh it is the parents' own queues. They then overfill them, and over 30% of the base was lost. |
| Believing any queue of 30 ms | Best for narrow links (6% missed behind 60 ms). But a busy parent's uplink adds as much, and a small `rtc-cup-final` fell from 0.83 to 0.72. |
| Keeping a limit until bursts disprove it | After a rush, 94 of 300 viewers had a limit under 0.6 of the truth. Hence a stricter sign, and a limit that lapses. |
| A link is crowded when 0.55 of its frames queue, and not half | A narrow newcomer in trial 6400008 fell under 99% on 4 of 30 fresh seeds, and on none with half. Links that lose 12% did so on none of 8 seeds, and on 3 with half. Narrow links are the commoner, so it is half. |
| Sending nothing behind requests that seem stuck in the uplink | Removed. `uplink-stall` passed the seeds that were run without it. |

**A stall of the only source.** When the origin's line falls from 60 to 15 Mbps under 24 viewers who share nothing, too few frames come for the sign of a full link. They kept their aim, and so kept the line overfull.
Half a second of late frames from a sole source now cuts the layers. Cutting the rate too made a dip of 4 s cost three segments or more, on up to six seeds of twelve. Asking only for the base, or holding back requests, did not help.
Some viewer then still skipped on a third of the seeds, where none did on eight before the window: the origin went on sending over its line. With "Send the origin its receipts promptly" too, the test's three seeds pass.

## What is left

The rows in bold are open, and none has been shown to be a limit. They pull against each other: a short buffer's queue is no longer than a busy parent's, and its losses look like a lossy path's.
Three conditions remain beside the window. A narrow link keeps few neighbours and asks for no second copies. A cramped one asks for the base first. A way down of over a second is left out of receipts.
Of [test-7](test-7.md)'s honest misses, the jittery path is to the tracker, and belongs to the clock. The change of rate is the upload's. The window touches neither, nor [base-7](base-7.md) or [time-6](time-6.md).
