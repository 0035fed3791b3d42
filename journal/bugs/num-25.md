# num-25: a backup of hard links that was made read-only passed for the original

**Found by** a model's independent test of the mends to the disk and the hand-over.

**How it showed.** After `cp -al` and `chmod a-w`, and a restore, 5 followed 8. The origin was not root.

**Cause.** It could not open the old record to [mark it as out of date](num-17.md).

**Mend.** It makes the file writable for as long as it takes to open it.

**Test.** `TestABackupOfHardLinksIsOutdatedEvenIfItIsReadOnly`.

**Left.** If the backup is given to another user before the next segment, the origin can do neither, and that backup is as [an image](num-5.md).
