# summary-late: a summary with no doubts rose, or lacked viewers' last reports

**Found** by reading, and shown by a scripted test. A summary that was fetched as a match ended had no doubts, and rose for up to 20 s.
Viewers who left while the origin was down took their last reports with them, and nothing showed it.

**Cause.** The clerk knew which reports it had, and not which were due.

**Fix.** Each minute notes how far each viewer has reported, and whom the census has given up, for as long as it keeps their aliases. An ended match is doubted:

| while | for at most |
| --- | --- |
| its last reports are due, or a viewer has neither reported the end nor been given up | 8 s, or 25 s |
| a viewer is still behind live | 25 s after its last report |
| no viewer at all has reported the end | ten minutes after the last report |
| a viewer that was reporting as the whole origin went down has not been heard of since | for good |

A member that restarts asks the others since when they have counted, so its own restart is no outage. A guess at a viewer that left after the end is no longer counted.

**Still open.** A viewer that falls silent has left, or is cut off and may report for ten minutes more, and the origin sees the same in both.
So one of three things must go: counting its late report, a summary with no doubts soon after a match that somebody left, or a summary that never changes.
Doubting for ten minutes would doubt every real match for so long, and scripts are told to wait one. Freezing would hide outages. So the figures rise.
A replay that begins later adds to them too. A goodbye from viewers who leave would narrow this.

**Cost.** A minute's file is about twice as large, for its first 21 minutes. A real audience will nearly always leave a doubt if a single origin restarts in a match.

**Tests:** `awaited_test.go`.
