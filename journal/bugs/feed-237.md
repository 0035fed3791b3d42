# feed-237: an encoder that started on a playlist left from a sound check aired its last segments

**Found by** an independent test of what goes on air.

**Cause.** A list with no end was taken to be live, however old.

**Mend.** One whose `Last-Modified`, or whose file, is over two segments and 15 s old is waited on, and none of its segments are played.

**Test.** `TestWhatAStoppedPackagerLeftIsNotTakenForLive`.

**Limit.** A list that was ended cleanly is just what a film is, so it is played unless the operator says `--live`.

**Then.** An undated or fresher list was still joined at once. Now any list is waited on until it grows, unless it has only just been written. If it grows later than a running packager would have it, only the new segments are played. That delays a start by up to a segment. `TestAnUndatedListIsJoinedOnceItGrows` has the running packager.
