# wire-3: at a delay of 4 s, a router's new address could cost a viewer segments

**Found by** an independent test of connections.

**Cause.** Packets from an address that ICE had not checked were dropped, so every connection had to be made again, through a tracker's socket that had silently died too. One run of four lost five segments.

**Mend.** A stranger's packet is tried on the keys of each connection whose next number it could have, within a budget. The connection moves once a heartbeat with a secret has come back from there, so a neighbour cannot aim its video at somebody else. Five runs then lost nothing. A far end behind a NAT that filters never sees the new address, and a browser has its own rules, so those connections are still made again.

**Test.** `TestAConnectionFollowsItsFarEndToANewAddress`, `TestAConnectionMovesOnlyToAnAddressThatAnswers`.
