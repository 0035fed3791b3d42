# num-17: two kinds of restored files passed for the original

**Found by** a model's independent test of the operator's tools.

**How it showed.** Numbers were used again after a backup of hard links was linked back, and after a restore in place on an ext4 that keeps no times of birth.

**Cause.** A hard link is the very file, birth and all. With no birth, the record went by its inode's number, and two of those took turns.

**Mend.** Before a record is replaced, a line is added to it if it has another name, so the backup's says that it is out of date. With no birth, Linux goes by the file's handle, which counts the uses of an inode.

**Tests.** `TestABackupOfHardLinksIsWholeOnlyUntilItIsOutOfDate`, `TestAnInodeThatIsUsedAgainHasAnotherName`.

**Cost, and what is left.** One more sync after each such backup, and, until [num-85](num-85.md), a gap if the origin died in the middle of that. On a file system with neither births nor handles, a restore in place may still pass for [an image](num-5.md).
