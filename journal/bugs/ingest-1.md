# ingest-1: A request that was held up moved a match's edge, and caused take-overs

**Found by** an independent test that checked a camera's numbered frames against orders, under faults.

**How it showed.** A pause of the origin for 2 s, or a cut of 1.4 s, just after an order put 1.7 s of rehearsal on air, or dropped a match's last 1.7 s, with `no holes`.
With a healthy standby, twelve such pauses caused nine take-overs, lost 0.6 s three times, and listed holes that were not there.

**Cause.** A request's age is as of when it was sent, and its time in a socket was not counted. The origin refused such a request only after 3 s of silence.
It also took its own freeze for the active feed's silence.

**Mend.** The encoder sends its own clock in `Layermesh-Sent-Ms`. The ingest compares each request's trip with the quickest of that feed's last four, and adds the difference to its age.
A feed's turn lasts half a segment beyond the end of a freeze.

| option | why not |
| --- | --- |
| Use `Layermesh-Clock-Ms` | A standby, or an encoder before its first match, has had no answer from which to take it. |
| Refuse every late request | On a lossy line, each repeated packet would cost a whole segment's upload. |
| Believe any delay | An encoder whose machine is paused, clock and all, would then lose four segments as overdue. So a delay of over a segment and a quarter of `delay_ms` is refused, and the retries correct the estimate. |

**Tests.** `TestASegmentKeepsItsDateHoweverLongItsRequestIsHeldUp` and `TestAFrozenOriginDoesNotTakeItsOwnSilenceForTheFeeds` failed without it. `TestAnEncoderWhoseClockHasStoodStillLosesNothing` guards the last row.
The three real cases then held.

**What it costs.** A take-over just after a freeze is up to half a segment later. An encoder that does not send the header is dated as before, and so is a feed's first request at each member.
