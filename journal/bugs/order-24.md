# order-24: The link lagged a command, and named members that had gone

**Found** by an independent test of the operator's commands.

**Cause.** It came from the signed list, which lags, and stood still in doubt.

**Fix.** It comes from the present members, and a command waits for the folder's.

**Test:** `TestACommandsRelayIsInTheLinkAtOnceAndInTheNextBroadcast`.
