# channel-invitation: removing a channel took the relay and tracker from the main one

**Found** by an independent test of the servers. They had been started with the removed channel's link, and carried nothing else after their next restart.

**Cause.** An origin whose only channel was the main one sent no invitations.

**Fix.** Every channel invites the servers that it lists.

**Cost.** One small request every 2 s to each tracker and relay.

**Test:** `TestServersThatWereStartedWithARemovedChannelsLinkCarryTheRest`.
