# num-27: a read-only backup of hard links, made after a crash, stopped every save

**Found by** a model's independent test of the new order of a save.

**How it showed.** An origin that was not root was killed in a save. After `cp -al`, and `chmod a-w` of the backup, it said `failing` for good, with `unfinished: permission denied`, twice in two.

**Cause.** It emptied and used again the scratch file that was left, which the backup shared. The disk of the tests makes a new file, so no model could show it.

**Mend.** The real one does so too.

**Test.** `TestAFileThatABackupSharesIsNotWrittenAgain`.
