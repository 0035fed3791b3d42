# num-4: a restore in place was not noticed, and chmod was taken for one

**Found by** the independent review of f5c650e.

**How it showed.** After `rsync` from a backup, 4 followed 13. After `chmod -R`, 10 followed 3.

**Cause.** A copy was known by the change time of the lock, which a restore in place leaves alone and `chmod` moves.

**Mend.** The record of the furthest number is made anew for every segment, and holds its own time of birth and its folder's, or else their inodes. A restore must replace it, and permissions change neither.

**Tests.** `TestBackupRestoredInPlaceReusesNoNumber`, `TestRestartAfterChmodLeavesNoGap`.

**Left.** On Windows a copy passed for [an image](num-5.md), until 6328350b went by the marker's number on its volume, which no copy keeps. That has been compiled, but never run on Windows.
