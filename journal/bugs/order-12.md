# order-12: An encoder's backlog from before the start went out

**Found** by an independent test of the ledger.

**Cause.** The leader asked only whether a match was live now.

**Fix.** The log has the time of the start, and a segment that was ready before it is refused.

**Test:** `TestABacklogFromBeforeTheStartDoesNotGoOut`.
