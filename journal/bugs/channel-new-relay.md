# channel-new-relay: a new channel listed a relay that the others had given up

**Found** by an independent test of the first fixes. It had been added for all, and then retired from each, or withheld after a restore.

**Cause.** The new channel inherited the retirement with no date, and its own list had none yet, so the older addition outranked it.

**Fix.** The date is that of the list from which it came. A channel that is begun in a restored folder is in doubt, as the others are.

**Test:** `TestANewChannelListsNoRelayThatTheOthersHaveGivenUp`.
