# The explorer excuses only what no system could serve

**Decided.** A trial may miss the base only if a maximum flow shows that it had to. Failures are sorted by the circumstance in which most of their misses fell.

**Problem.** A cover under 1.40 at any moment excused a whole trial, though the promise holds from 1.0. Upload that a NAT put out of reach counted as cover. Sorting failures took a person hours.

**How.** For a stretch of the run, each sender can give its upload less the headers of full packets, and each viewer needs the bases that are both made and due in it, less one. Edges join the pairs that can connect.
A flow for one segment, at mean rates, was the other choice. It is no proof, since the delay absorbs a short shortage. The flow is gonum's `MaxFlowDinic`, and only the three tightest stretches are tried.
It ignores round trips, requests and the origin's return, so some trials that it does not excuse may still be impossible.

**What it found.** Hardly any trial is impossible. These are simulated, from seeds that also draw lopsided links, delays down to 2 s and short buffers. The core was changing between the two runs.

| | 200 from 20,000,001 | 300 from 20,001,001, later |
| --- | --- | --- |
| excused | 2 | 0 |
| **failed** | **48** | **50** |
| after an outage of the origin | 17 | 23 |
| at a cover under 1.4, which used to be excused | 7 | 9 |
| a download under twice the base | 10 | 6 |
| a late announcement | 3 | 2 |
| low quality after healing | 2 | 2 |
| the rest | 9 | 8 |

A circumstance is not a proven cause: the first that holds is taken, in the order of `lab/explore/cause.go`. Viewers who are queued under a cover of 1.40 miss nothing by the score, so such trials are counted apart.
