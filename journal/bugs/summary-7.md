# summary-7: After a restore, a summary showed an outage of 25 s as none

**Found** by an independent test of a restore.

**Cause.** It took each number between a match's first and last for a segment of video, but a restored origin passes over some.

**Fix.** The numbers that the catalogue has as skipped are left out.

**Tests:** `TestNumbersThatWerePassedOverDoNotHideAnOutage`.

**Cost.** None.
