# feed-309: with `low_delay`, a stall added its length to the delay for minutes

**Found by** a staged audience; it was the known issue low-delay-stall.

**How it showed.** One stall of a second left viewers that much further behind.

**Cause.** The origin takes a segment that is late by a quarter of the delay for the end of a pause, and gives it the whole delay. The backlog then follows on from that.

**Mend.** The encoder drops such a backlog, and counts it as skipped, so the timetable holds.

**Test.** `TestTheBacklogOfAStallIsDroppedAtALowDelay`.

**Cost.** The video of the stall is lost, and listed.
