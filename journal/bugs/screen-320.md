# screen-320: an old link sent a television's token to a retired relay

**Found by** an independent test of the clients.

**Cause.** If the signed list had no relay, the page went back to the link's.

**Fix.** It does so only for a relay that the broadcaster never vouched for, which is given no token. Until the signed list has come, the page still goes by the link.
**Test.** `TestATelevisionIsNotSentToARelayThatHasBeenRetired`.
