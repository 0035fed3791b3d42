# num-85: a crash just after a backup of hard links left a gap

**Found by** a model's independent test of the operator's tools. [num-17](num-17.md)'s mend caused it, and admitted it.

**How it showed.** After `cp -al`, the origin was killed in its next save, and started again on the same folder. After 12 came 20.

**Cause.** The old record is marked as out of date before the new one replaces it. In between, the folder itself looks like the backup.

**Mend.** The new record is on the disk by then, so the next start puts it in place, if it is the very file. One that is given up is marked like any other, in case a backup has caught it.
A second model made a link just after that mark, with the calls slowed, so it is marked again once it is removed. That race has no test but that model's run. [num-87](num-87.md) is what is left.

**Tests.** `TestACrashJustAfterABackupOfHardLinksLeavesTheFolderWhole`, and `TestABackupThatCaughtARecordHalfWayIsNotWholeLater`, which guards the mend.
