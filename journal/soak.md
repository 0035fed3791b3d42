# A soak for the length of a match

**Decided.** `make soak` runs two broadcasts side by side for 105 minutes: the demo's swarm, which has the crowd, and the broadcaster's real programs,
cut to 1 Mbps and 320×176 so that both fit in about four cores. Its rule was committed before the first full run. All four have passed, [the
latest](runs/release-0.1.md#the-soak) at 76b3a97.

**Problem.** Nothing had run for more than a few minutes.

**The rule.** A figure's median in the last quarter of an hour may exceed that in the second by 10% and 4 MB for memory, 10% and 4 for open files, 5%
for disk, 10 s for buffered video and 0.25 s for delay. Each tab must play 99% of the segments. A leak of under about 80 kB a minute passes in a small
process, and of 800 kB in Chromium. The delay is measured from when the origin wrote the file, so a drifting clock cannot hide it.

| commit | length | |
| --- | --- | --- |
| before aaddd30 | 80 s | Tried the harness, and was stopped. With both broadcasts at 4 Mbps it took over five cores. |
| aaddd30 | 105 minutes | **Passes.** |
| ba1971f | 215 s | Tried the verdict. It fails, as it should: the origin's two minutes of history were still filling. |
| 6ba0279 | 105 minutes | **Passes**, beside simulations that filled the machine. The swarm no longer grew; Chromium gained 25 MB. |
| 974e4ec | 105 minutes | **Passes**, again on a full machine. The swarm gained 5 MB, and Chromium 16. |
| 76b3a97 | 105 minutes | **Passes**, beside simulations and the browser comparison. The swarm gained 9 MB, and Chromium 30. One tab skipped 3 segments, and ran out of video 48 times. |

## What grew, at aaddd30

- **The demo's record**, found by reading. Its viewers kept 8 bytes for each segment, which nothing read, and they no longer do. The
  emulated origin's log still grows by ten lines a second. It belongs to the lab, and is left out of the disk's figure.
- **The origin and the native viewer** seemed at ten minutes to gain 0.1 MB a minute. That was a wrong guess: in heap profiles either side of
  150 visitors they gained 0.2 MB each, mostly the runtime's own, and no goroutine. Both levelled off within 45 minutes.
- **The swarm** gained 13 MB, ever more slowly. Profiles of a smaller one show queues keeping the room of their fullest moment.
- **Chromium** gained 27 MB, about 20 of them, a tenth of its size, in the tab that served the swarm 14 GB. It was still creeping in the last half
  hour. That tab's JavaScript heap went from 2.7 to 4.9 MB. The probe's own lists are part of that; we have not accounted for the rest.

Looking for the last turned up a hazard. Chromium lets a page have 500 connections, and counts closed ones until they are collected. The
page's Go held them until its own collector ran. These are 840 visitors in seven minutes, twenty times the soak's pace, on a stream of
100 kbit/s, which makes little garbage. The counts are from DevTools' `Performance.getMetrics`, once a minute.

| | most connections held | closed, yet surviving a forced collection |
| --- | --- | --- |
| before, two runs | 314 and 271 | 54 and 36 |
| letting go at once (c648e23), one run | 203 | 0 |

That change came after the soak began, so only the second soak includes it.

## A busy tab on shared cores

One soak of 30 minutes failed while other work shared its three cores. The swarm's tab served 101 children, failed to show 45 segments,
and ran dry 23 times in the last five minutes. That could have been something that grew, or a lack of CPU.

At 47688dc, on four cores of its own, the soak passed in its one run. That tab showed all of its 1,814 segments and never ran dry. It served 4.2 GB,
and had 74 children at the end. Its WebAssembly went from 17.3 to 17.8 MB. So we put the failure down to a lack of CPU, and list it as a limit.
We did not repeat the shared run to prove that.
