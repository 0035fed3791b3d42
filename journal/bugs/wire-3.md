# wire-3: at a delay of 4 s, a router's new address can cost a viewer segments

**Found by** an independent test of connections.

**Cause.** Packets from an address that ICE has not checked are dropped, so every connection must be made again, through a tracker's socket that has silently died too. One run of four lost five segments, on busy cores.

**Mend.** None yet, and none was tried. A connection would have to follow its far end, by trying its keys on strangers' packets within a budget, and checking the new address before sending there.

**Test.** `TestAConnectionFollowsItsFarEndToANewAddress`.
