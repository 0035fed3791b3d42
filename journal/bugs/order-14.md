# order-14: Matches' IDs were used again after a restore

**Found** by an independent test of restores.

**Cause.** The count went back with the log.

**Fix.** See [What a log in doubt believes](../a-programme-in-doubt.md).

**Test:** `TestNoMatchsIDIsGivenAgainThroughRepeatedRestores`.
