# order-81: a trial with synthetic noise put a new broadcast on air for good

**Found by** an independent test of the ledger's mends.

**Cause.** Noise lifted any hold of a channel with no programme.

**Fix.** It lifts only that of a restore. **Test.** `TestATrialWithNoiseLeavesANewBroadcastOffAir`.
