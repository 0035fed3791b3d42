# feed-211: passthrough lost a second of sound after a discontinuity

**Found by** an independent test of the feed.

**Cause.** When a clip's sound ended early, the next clip's was found by its equal timestamps, and all before that was passed over.

**Mend.** Sound from after the clock goes back is kept until the pictures' does.

**Test.** `TestSoundIsNotTakenFromAfterTheClockHasGoneBack`.
