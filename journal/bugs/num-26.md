# num-26: a save that failed in its second step used a number after a restart

**Found by** a model's independent test of the new order of a save.

**How it showed.** The record could not be replaced, the encoder was stopped, and the origin was restarted ten seconds later. Viewers played 10, skipped 11, and played 12, twice in two.

**Cause.** The segment [already had its name](num-24.md), and kept it until the next save that got as far as clearing up.

**Mend.** Such a save is undone at once: the segment becomes a draft again, and the old record is written back. The segment is not removed, since the new record may be the one that lasts.

**Tests.** `TestASaveThatFailsAtAnyOnePointUsesNoNumberAfterARestart`, `TestARecordThatCannotBeTakenBackKeepsItsSegment`.

**Open.** If the origin or its disk dies once the files have their names, nothing can be undone. The folder is then just as if the segment had been announced, so a restart must count the number as used.
If the segment is due by then, viewers skip one that was never acknowledged. `TestADiskThatDiesInASavesLastSyncUsesNoNumber` is expected to fail.

**Tried.** Taking back a last segment that is overdue at the start passes that test. But it takes back an acknowledged one after every plain crash of over a delay: the encoder's receipt then causes a gap, and with no witness the number would be used twice.
A mark that is made after the last sync would not do either. Unsynced, it can be lost for a segment that was announced. Synced, it is the new last sync, with the same moment after it.
