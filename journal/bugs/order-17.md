# order-17: A second take-over left out a segment

**Found** by an independent test of the ledger.

**Cause.** Coverage went by due times.

**Fix.** See [Take-overs](../take-overs.md).

**Test:** `TestASecondTakeOverLeavesNothingOut`.
