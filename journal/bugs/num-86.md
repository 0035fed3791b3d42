# num-86: after a turn of release 0.1, a restore in place passed for the original

**Found by** a model's independent test of the operator's tools.

**How it showed.** 0.2 signed 1 to 6, and was backed up with `rsync`. 0.1 signed 7 to 18 in the same folder. The backup was put back, and 0.2 signed 7 to 18 again.

**Cause.** 0.1 never writes the record. So `rsync` found it unchanged and left it, birth and all.

**Mend.** 0.1 refuses a folder that has any label but its own, so 0.2 now writes another. **Test.** `TestRelease01IsKeptOutOfAFolderThatHasBeenUsedSince`.

**Cost.** To go back to 0.1, or to an earlier build of 0.2, begin a new broadcast, under a new name. A second model found that 0.1 cannot go on as after a lost disk, since no witness of 0.2 can talk to it.
