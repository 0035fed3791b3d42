# order-5: A refused replacement retired the old member

**Found** by an independent test of the ledger.

**Cause.** It was two separate changes.

**Fix.** See [An order happens once](../orders-happen-once.md).

**Test:** `TestAReplacementIsMadeWholeOrNotAtAll`.
