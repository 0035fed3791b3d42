# orders-undone: an old file undid `rollout 0`, or brought back a relay

**Found** by independent tests of the loader, the servers and the operator's tools. The mesh came back on when a member returned with an edited
or restored file, with `origin --new`, and when the setting's line was deleted. A restored backup that began a new broadcast listed a retired relay.

**Cause.** Any difference in a member's settings was taken for the latest order. The rollout was not carried to a new broadcast, and what was
carried of the servers was believed even from a copy.

**Fix and cost:** [the latest decision stands](../the-latest-decision-stands.md).

**Tests:** `TestAMemberThatReturnsUndoesNoDecision`, `TestANewBroadcastKeepsTheLastOnesDecisions`,
`TestANewBroadcastInARestoredFolderTakesTheSafeValues`, `TestAGroupsNewBroadcastIsNotLedByAMemberThatMissedTheLastDecisions` and
`TestAnEditCountsOnlyIfItIsShownToBeTheLater`.
