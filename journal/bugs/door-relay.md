# door-relay: a relay that restarted in a rush waited behind the crowd

**Found by** an independent test of rushes. With a queue of 30 s, the relay had no video for 32 s, and its viewer played 16 segments of 41.

**Cause.** The door could not tell the broadcast's servers from viewers. The origin's calls to a lone tracker queued likewise.

**Mend.** They show [a signed token](../own-servers-at-the-door.md), and go first. That entry has the costs.

**Test.** `TestARelayThatRestartsInARushSoonHasVideo`, `TestAServerPassesAFullDoorAndAStrangerAtItsAddressDoesNot`, `TestATokenThatIsOverheardIsOfNoUse`.
