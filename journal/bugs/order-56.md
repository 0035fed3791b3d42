# order-56: An image from before the first segment signed number 1 again

**Found** by an independent test of match days, on real processes.

**Cause.** Only a log that had a segment waited for witnesses.

**Fix.** Every log does, unless it is begun by this very start.

**Test:** `TestAnImageFromBeforeTheFirstSegmentWaitsForWitnesses`.
