# feed-223: a gap in the pictures put the sound seconds out, for good

**Found by** an independent test of the feed's fixes. The fix of [feed-213](feed-213.md) caused it.

**Cause.** The sound's usual lead was measured at every packet, so it grew all through the gap. With loose interleaving, the pictures' return then looked like a jump.

**Mend.** The lead is measured only just after a picture. A doubt lasts until both tracks have run on from when it was raised, so sound that follows its pictures in blocks can catch up.

**Test.** `TestAGapMovesNoSoundHoweverTheTracksAreInterleaved`.
