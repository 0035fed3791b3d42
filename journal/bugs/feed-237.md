# feed-237: an encoder that started on a playlist left from a sound check aired its last segments

**Found by** an independent test of what goes on air.

**Cause.** A list with no end was taken to be live, however old.

**Mend.** One whose `Last-Modified`, or whose file, is over two segments and 15 s old is waited on, and none of its segments are played.

**Test.** `TestWhatAStoppedPackagerLeftIsNotTakenForLive`.

**Limit.** A list that was ended cleanly is just what a film is, so it is played unless the operator says `--live`.

**Open.** An undated or fresher list is still joined at once. To wait for it to move would delay every start by a segment: `TestAnUndatedListThatHasStoppedIsNotTakenForLive`, which is expected to fail.
