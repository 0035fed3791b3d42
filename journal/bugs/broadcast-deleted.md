# broadcast-deleted: deleting the last broadcast brought back an earlier one's decisions

**Found** by an independent test of the first fixes. The next had an older CDN, or none, and the rollout was 100 again.

**Cause.** The latest ledger that was left was taken for the last.

**Fix.** The member's note names the last broadcast. If that one's ledger has gone, no other stands in for it, and the decisions are in doubt.

**Cost.** After deleting the last broadcast, the operator must add the relays and set the rollout again. Beginning the next one first avoids that.

**Test:** `TestDeletingTheLastBroadcastBringsBackNoEarlierOnesDecisions`.
