# num-2: an interrupted recovery began again at 1

**Found by** the independent review of f5c650e.

**How it showed.** A crash or a full disk during the first save on a blank disk, or deleting the segments, led to number 1.

**Cause.** The folder was claimed before the first save, and a claimed folder with no segments passed for a new broadcast.

**Mend.** One small file records the furthest number, apart from the segments. Only `--new` writes one that says that nothing has been signed.

**Tests.** `TestInterruptedRecoveryDoesNotBeginAgainAtOne`, `TestFolderWithoutItsSegmentsDoesNotBeginAgainAtOne`.

**Cost.** Each segment takes four syncs, where it took two. Three of them are [now made at once](num-24.md).
