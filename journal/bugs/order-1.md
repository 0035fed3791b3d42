# order-1: A new ladder dropped the history, and repeats were refused

**Found** by an independent test of the ledger.

**Cause.** Records had no ladder, so they were dropped when it changed.

**Fix.** Each has its own, by which a repeat is judged. The head grows by about 30 bytes a segment.

**Test:** `TestANewLadderForgetsNothingAndOutlivesARestore`.
