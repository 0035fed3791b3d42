# summary-11: After a restore, a summary had half of the viewing and did not say so

**Found** by an independent test of the summaries' fixes. Viewers had played 2.33 minutes, and it gave 1.07.

**Cause.** A single origin's counts since its backup go with its disk. The catalogue knew of the restore, and the summary did not look.

**Fix.** A match in which a disk was lost or restored has that among its `doubts`.

**Test:** `TestOnlyAMatchInWhichADiskWasLostIsDoubtedForIt`. A folder that was only moved gets the doubt too, since it cannot be told from a backup.
