# order-8: A backup of release 0.1 passed for the original

**Found** by an independent test of restores.

**Cause.** Its mark is the time of the lock file, which rsync leaves in place.

**Fix.** Every start changes that time.

**Test:** `TestABackupThatIsPutBackAroundTheSameLockIsNoticed`.
