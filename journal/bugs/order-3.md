# order-3: `group add` was confirmed, and added nothing

**Found** by an independent test of restores.

**Cause.** The member judged from its own stale list.

**Fix.** See [An order happens once](../orders-happen-once.md).

**Test:** `TestAMemberWithNoMajorityConfirmsNoChange`.
