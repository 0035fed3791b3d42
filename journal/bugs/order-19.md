# order-19: A standby ignored a main encoder on a slow line

**Found** by an independent test of the ledger.

**Cause.** Lateness went by when a segment was ready, and not by when it came.

**Fix.** See [Take-overs](../take-overs.md).

**Test:** `TestAStandbyTakesOverFromAnEncoderWhoseLineIsALittleTooSlow`.
