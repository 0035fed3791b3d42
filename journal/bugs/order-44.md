# order-44: A group's next broadcast lacks the servers that commands added

**Found** as a part of [order-25](order-25.md), which is fixed only for one origin. It is open.

**Cause.** Each member notes the commands in its own folder, and may have missed one. Carrying them over brought a retired relay back, so a group starts from its settings alone.

**Test:** `TestAGroupCarriesACommandsRelayIntoTheNextBroadcast`, which is expected to fail. A fix must also pass `TestAMemberThatMissedARetireDoesNotBringTheRelayBack`.
