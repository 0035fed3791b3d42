# num-23: a disk that stalled often, but not at every save, left viewers dark for good

**Found by** an independent tester of the mends to the disk and the hand-over.

**How it showed.** One sync in twelve took 3.8 s, and the rest were quick. Within about a minute every segment was skipped, until the end of the run, twice in two.

**Cause.** [`encode` judged its queue](num-22.md) by the quickest of the last three segments, so that a stall or two would not decide. Here one of the three was nearly always quick, and the queue grew for ever.

**Mend.** Once a queue has stood for two delays, it is judged by the age of its oldest segment too. The same disk now shows 81 to 88 segments of the 90 or so that it can save in two minutes.

**Test.** `TestAnOriginThatStallsOftenStillGetsMostSegmentsInTime`.

**Open.** A stall that outlasts a request, which is 5 s, counts as an outage. What was made before it ended is kept, as in num-22, so if the next comes before that is saved, nothing is ever dropped.
An independent tester of this mend had one sync in twelve take 5.5 s, and every segment from 17 on was skipped. `TestStallsThatOutlastARequestDoNotLeaveViewersDark` is expected to fail.
To `encode` such a stall looks like a frozen origin, which [O12](../docs/promises.md) owes every segment. A second request could tell the two apart. That has not been tried.
