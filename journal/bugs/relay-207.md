# relay-207: with `own_tracker = false`, a relay never found the origin

**Found by** an independent test of the clients.

**How it showed.** It had no rewind, and went dark when it lost the mesh.

**Cause.** The signed list has no address for such a member.

**Mend.** When the origin visits a listed relay, it signs where it is. Putting that in the list would have told every viewer. A relay that is not listed is not visited, so it still cannot find such an origin.

**Test.** `TestARelayReportsToTheOriginAndNeverToALoneTracker`.
