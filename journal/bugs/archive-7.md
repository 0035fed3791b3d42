# archive-7: the limit deleted the wrong video, with no warning

**Found by:** an independent test of real processes restored a folder without its file times, and the newer broadcast went first. The guide admitted that a test pattern pushed matches out.

**Cause:** Broadcasts were ordered by their files' times, and the archive knew nothing of matches.

**Fix:** The order goes by due times, untitled video goes first, and `archive_full` warns from nine tenths of the limit. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestTheLimitGoesByWhenVideoWasBroadcastAndNotByItsFiles` and `TestTheLimitWarnsAndThenTakesUntitledVideoBeforeAnyMatch`.
