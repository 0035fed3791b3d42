# order-23: A backup from the day of setting up began the numbers again

**Found** by an independent test of the operator's commands.

**Cause.** The file `begin` was believed in a copy.

**Fix.** Its birth is noted beside it.

**Test:** `TestABackupDoesNotSayThatABroadcastIsNew`.
