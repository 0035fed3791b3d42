# num-24: a save that failed half way used a number after all, if the origin was restarted

**Found by** a model's independent test of the mends to the disk and the hand-over.

**How it showed.** As in [num-20](num-20.md), the disk ran out of inodes and the encoder was stopped. The operator made room and restarted the origin. Viewers played 27, skipped 28, and played 29.

**Cause.** The segment had its name before the record was begun. It was taken back only in memory, and its file stayed until the next save.

**Mend.** Both files are written and synced before either gets its name. That also halves the wait for a slow disk, which [num-22](num-22.md) had found to be too long:

1. The segment's draft, the new record and the folder are synced, all at once.
2. The draft is renamed, then the record, and the folder is synced. Only then is anything announced.

A power cut in the second step may keep either new name without the other. A segment without its record is what a cut could always leave. A record without its segment would be a gap,
but the first step has made the draft last, under a name that says what it is. So the next start gives a draft its name if a whole record tells of it. Any other draft is removed.

**Tests.** `TestASaveOnAFullDiskUsesNoNumberAfterARestartEither`, `TestASaveWaitsForTwoSyncsInARow`. `TestFaultsAtEveryPointOfAWrite` fails without the first sync of the folder, or without that renaming at the start.

**Cost, and what is left.** There are still four syncs, so a disk that takes them strictly one at a time gains nothing. A failure in the second step is [num-26](num-26.md).
