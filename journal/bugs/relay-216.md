# relay-216: a relay that could not fetch a match's missed end never ended its playlist

**Found by** reading the fix of [relay-201](relay-201.md).

**Cause.** The relay gets the last segments from `past/`, which has nothing with `rewind_s = 0` or no archive, and is closed to a relay that the origin does not know. Ending with what it had would have ended the match early, so a television that used it directly waited for ever.

**Mend.** The signed programme gives the match's last number. If the relay still lacks that 12 s after it heard of the end, it lists the missing numbers as skips, which are blanks, and ends the playlist.
It has to presume that they were of the same run. So that playlist is only a last resort, is never cached, stays out of the relay's timeline, and gives way to the real segments if they come.

**Not done.** To have the origin give out the last manifests whatever `rewind_s` is would not help a volunteer's relay, or any while the origin is down.

**Tests.** `TestAMatchEndsAtAServerThatCanNeverGetItsLastSegments`, `TestAPresumedEndGivesWayToWhatIsLearnt`.
