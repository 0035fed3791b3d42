# order-44: A group's next broadcast lacks the servers that commands added

**Found** as a part of [order-25](order-25.md).

**Cause.** Each member notes the commands in its own folder, and may have missed one. To take the first member's brought a retired relay back.

**Fix.** The notes have the version of the list that they were taken from. The log collects the newest, and applies it once every member has listed itself. One origin goes the same way.

**Test:** `TestAGroupCarriesACommandsRelayIntoTheNextBroadcast`, `TestAMemberThatMissedARetireDoesNotBringTheRelayBack`.
