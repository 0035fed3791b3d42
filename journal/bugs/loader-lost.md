# loader-lost: viewers did not find a new swarm, broadcast or CDN

**Found by** an independent test of the loader. After a lost disk, four viewers stayed each other's parents in a dead swarm. One with no ticket took a minute to hear of `rollout 0`.

**Cause.** A viewer doubted its list only if it had no parent. The link was read once, and the wait for a list doubled though each one came.

**Mend.** It doubts the list after 15 s of asking with no file from the swarm, and then asks a bare address for its link again. The CDN is taken from the list. One with no ticket asks as often as one that is left out. Both kinds tell the origin that they will return, so that it spaces them out.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`stranded`), `TestTheLoaderFollowsABareAddressToANewBroadcast`.
