# order-7: One order ran twice

**Found** by an independent test of the ledger.

**Cause.** The log kept only 32 IDs.

**Fix.** See [An order happens once](../orders-happen-once.md).

**Test:** `TestAnOrderIsCarriedOutOnceHoweverManyComeBetween`.
