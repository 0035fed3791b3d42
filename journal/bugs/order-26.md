# order-26: `group alone` ran at a retired or stale member

**Found** by an independent test of the ledger.

**Cause.** It listened only for those in its own list.

**Fix.** It refuses if it is no member, or if anyone in touch has a fuller log.

**Test:** `TestARetiredMemberCannotGoOnAlone`.
