# One window of bytes for the download

**Decided.** A viewer keeps one window of bytes on their way, and one estimate of the rate that its download carries (`core/peer/downlink`).
That replaces two rate limits, and the rules for links that were jammed, shallow, swamped, brimming or held up. It supersedes the mends in [base-60](bugs/base-60.md) and [base-86](bugs/base-86.md).

**Problem.** Requests were limited by a rate. A viewer that was behind asked for more than its link carried, the router dropped the excess, and the viewer asked again elsewhere.
The simulator hid that, since its download dropped nothing. On real links it was worse than we knew: viewers with 2.2 and 3.4 Mbps ended up at the base.

## The simulator first

What does not fit in a download's buffer is now dropped. It comes again after SCTP's wait, perhaps to a buffer that is still full, and holds up its channel (`lab/link/overflow.go`).
With the old rules the simulator is then harsher than real processes on narrow links, and about as harsh behind a buffer of 60 ms.
It is still kinder to the old rules on links of 2 to 4 Mbps behind 200 ms: 39 drops a second against 77 to 90. It does not resend what was only late, and a repair comes even if its sender has since crashed.

## The design

- The window is a rate, times the time that a request takes. Each block's stamp shows how much of that time was a delay on the way down. The delay counts only while few frames queue, so repairs and distance enlarge the window and the viewer's own queue does not.
- The link is full when every frame for 250 ms has queued, or when many queue and blocks are waiting for repairs. What came through is a sample of the rate. Requests are also spread out at that rate.
- Delays count from the least of the last 3 s, so a longer path soon stops counting.
- A better link is found from bursts that would have queued at the old rate, and by asking faster once the limit has not been met for a while. It is not found by trying a layer.

The next two sections are about the first version, which had a gain. [The second](#the-second-version) follows them.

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

## The second version

**Problem.** At 10,000 viewers, `rtc-cup-final`'s `worst_1pct` was 0.75. A trace of one viewer's frames showed two causes.

- Viewers with 10 to 40 Mbps believed in 0.8 to 3. A new parent inherited the median delay of the others, and that median included what they had inherited. So queues of 25 to 90 ms at busy parents added up to a queue that was not there.
  Now a new parent inherits only the lower quartile, once, as a part of its shortest delay. That one figure also replaces the separate lag, way down and distance.
- A link needed 5% of headroom to take a layer. By arithmetic that alone kept about 1% of the audience a layer down. It is now 1%.

Simulated, 12 such viewers among 30, four seeds that were not tuned on. Other changes to the core came between the columns. Figures are the base missed, unless the row says otherwise.

| download | before | after |
| --- | --- | --- |
| 1.4 times the base, 300 ms away | 12% | **6%** |
| 1.4 times the base, behind 60 ms of buffer | 97% | **49%** |
| 1.4 times the base, behind 1.5 s of buffer | 0 | 0 |
| 1.75 to 3.25 times the base, behind 60 ms | 3.3% | 0 |
| 1.25 times the base | 1.6% | 0.6% |
| 1.5 to 1.75 times a base of 150 kbit/s, in segments of 250 ms | 7.4% | **5.8%** |
| 1.4 to 2.6 times a base of 220, behind 100 ms | 9.2% | 0.8% |
| wide, 150 to 300 ms away, losing 15% | 3.3% | **0.5%** |
| 1.85 to 2 Mbps: played, of the cap | 0.90 | 0.97 |
| wide, in a rush of 300 to `rtc-cup-final`: time under a false limit, one seed | 5.0% | 1.8% |
| wide, in a rush of 400 to `rtc-tight`: time taken for narrow, three seeds | 10.7% | 2.7% |

With 1,000 viewers and a short ramp, `worst_1pct` rose from 0.35 to 0.90 with the first two mends, before the window itself changed.

| tried | what happened |
| --- | --- |
| The least of the parents' delays, not the quartile | One parent with a wrong shortest delay spoilt every later one's. A viewer 2 s away then took its uplink for choked. |
| No gain ("Size the download's window without a gain") | Better in a calm mesh, but in a busy one narrow links missed three times as much, so the next commit took it out. **The diagnosis was wrong.** Those viewers were not short of window. They spent their link on the oldest base, just missed it, and did the same with the next. Counting on 0.55 of the link to finish a base cut the misses at a delay of 4 s from 1.1% to 0.01%, and the design came back. |
| Counting the delay in the window even while frames queue | Far and thin links missed 9%, not 1 to 2%. |
| Ignoring a full spell that carried less than the base | It halved the false limits of a tight rush, but a thin base missed 34%, not 9%. Ignoring late frames from slow uplinks does better, and was kept. |
| Taking every very late frame for a repair | Behind 1.5 s of buffer the link then seemed clear, so its queue was added to the window. Somebody fell under 99% in 6 runs of 10, and in none once a run of such frames counted as a queue. |
| Second copies on a narrow link too | With a delay of 4 s, some viewer fell under 99% in 6 runs of 12, against 1. So a link of under twice the base still asks for none. |
| Leaving a way down of over a second out of receipts | Deleted. The pacer goes by its quickest third, and the tests with a way down of 2 s pass without it. |

## What is left

The rows in bold are open, and none has been shown to be a limit. Behind 60 ms, the buffer of a 0.56 Mbps link is smaller than one slice, so a child would have to ask its parents for shorter slices.
A mesh in which every download is narrow still loses much of its base (explorer seeds 31000072 and 31000285). The second version has not been run on real links.
