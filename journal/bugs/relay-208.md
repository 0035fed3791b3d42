# relay-208: a relay was lost at its first restart after every member had been replaced

**Found by** an independent test of the group.

**How it showed.** It said "No tracker answers" for good.

**Cause.** It started from its link alone.

**Mend.** It keeps the latest trackers in its folder, as more ways in.

**Test.** `TestARelayRestartsAfterEveryServerInItsLinkHasBeenReplaced`.
