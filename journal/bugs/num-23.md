# num-23: a disk that stalled often, but not at every save, left viewers dark for good

**Found by** a model's independent test of the mends to the disk and the hand-over.

**How it showed.** One sync in twelve took 3.8 s, and the rest were quick. Within about a minute every segment was skipped, until the end of the run, twice in two.

**Cause.** [`encode` judged its queue](num-22.md) by the quickest of the last three segments, so that a stall or two would not decide. Here one of the three was nearly always quick, and the queue grew for ever.

**Mend.** Once a queue has stood for two delays, it is judged by the age of its oldest segment too. The same disk now shows 81 to 88 segments of the 90 or so that it can save in two minutes.

**Test.** `TestAnOriginThatStallsOftenStillGetsMostSegmentsInTime`.

**Mended: stalls that outlast a request.** Such a stall, of over 5 s, counted as an outage. What was made before it ended was kept, as in num-22, so if the next came before that was saved, nothing was ever dropped.
A model's independent test of the first mend had one sync in twelve take 5.5 s, and every segment from 17 on was skipped.

To `encode` such a stall looks like a frozen origin, which [O12](../../docs/promises.md) owes every segment. So when a request fails while a queue is standing, it asks the origin for its format, which needs no disk. If that is answered, there is no outage.
The same disk now shows 56 of the 86 segments that it saves in 150 s, to the end of the run (real). The tests are `TestStallsThatOutlastARequestDoNotLeaveViewersDark` and `TestAnOriginThatFreezesInItsBacklogIsOwedEverySegment`.

**Cost.** If the origin loses its power in the midst of a backlog, one retry is up to 1 s later. A freeze there of 5 to 6 s passes for a stall. Such a disk still costs viewers many segments, since a queue must stand for two delays before it is dropped.
