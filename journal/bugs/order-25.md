# order-25: Another broadcast dropped the relays that commands had added

**Found** by an independent test of the operator's commands.

**Cause.** They were only in the last ledger.

**Fix.** The data folder notes them, for a log that has no list yet. Only one origin does this: in a group, a member that had missed a retire brought the relay back.

**Test:** `TestACommandsRelayIsInTheLinkAtOnceAndInTheNextBroadcast`.
