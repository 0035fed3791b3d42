# orders-newest-first: after a restore, the archive's limit deleted newer matches first

**Found** by an independent test of the operator's tools. A backup from before the present broadcast was restored beside the archive. At the
limit, yesterday's final was deleted, and last season's matches were kept.

**Cause.** Whole broadcasts were ranked, and the current one was the newest.

**Fix.** Matches are ranked by their ends, across broadcasts. Only what follows the current broadcast's last match is the newest by right.

**Cost.** None. If the current broadcast's newest segment is dated before another's, a clock was wrong, and all of it still ranks as newest. Video with no matches is still ranked by its broadcast.

**Test:** `TestTheLimitTakesTheOldestMatchThoughItsBroadcastHasBeenResumed`.
