# door-cdn: an origin that restarted in a rush shut out its CDN

**Found by** an independent test of rushes. nginx logged 16 resets, and its viewer played 8 segments of 23.

**Cause.** Only an address that had just been sent video passed the door, and that was kept in memory. Any visit from such an address passed too.

**Mend.** The CDN's addresses are saved, and a new one has a share of handshakes. Neither earns a visit. See [the decision](../own-servers-at-the-door.md), and its costs.

**Test.** `TestAnOriginThatRestartsInARushKnowsItsCDN`, `TestACDNPassesAFullDoorAndAVisitFromItsAddressDoesNot`.
