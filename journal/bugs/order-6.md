# order-6: An abandoned order ran when a member woke

**Found** by an independent test of the ledger.

**Cause.** An order had no end.

**Fix.** See [An order happens once](../orders-happen-once.md).

**Test:** `TestAnOrderThatAFrozenMemberHoldsIsNotCarriedOutLate`, `TestAnOrderThatNobodyWaitsForIsNotCarriedOut`.
