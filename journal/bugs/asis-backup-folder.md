# asis-backup-folder: a backup in the main packager's folder was refused

**Found by** an independent test of the feed, on the real programs.

**How it showed.** The main packager's files were `seg5.ts`, and the backup's `b_seg5.ts`, beside them. The backup was said to be like the main one, and was not shared. 0.5 shared it.

**Cause.** Since bf4e16fa, a backup's file was compared with the same name in the main one's folder, which was the file itself.

**Mend.** In one folder, it is compared only with the main one's latest file. If none has ever been seen, it is still refused.

**Test.** `TestABackupWithOtherNamesInTheMainPackagersFolderIsShared`.

That commit also took the time limit from two tests of a change-over, and it is back. The backup is signed within the old limit, from the third file after
the main one stops. A viewer must now join a new swarm, and in those tests has its first file one later than that.
