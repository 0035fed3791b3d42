# relay-14: a newcomer to a full relay has too little in hand for a short freeze

**Found by** the independent check of the promises.

**How it showed.** On real processes, a relay of 3 Mbps had its five places filled at once. Some of those viewers waited 7 s for a picture, and had under 2 s in hand.
When the relay froze for 2.5 s, they lost two or three segments. That breaks R2 and B3 of [the promises](../docs/promises.md).

**Cause.** A newcomer starts with little in hand, and gains only by what it is sent above the base's rate. A full relay has little to spare.
Its children in the mesh share the upload too: in one run they got 163 kB/s for 25 s, while the sockets got 169 of the 250 that five bases need. Why their share fell so slowly has not been traced.

**Still open.** No mend has been tried.

**Test.** `TestNewcomersToAFullRelayLoseNothingByAShortSilence` is expected to fail. In virtual time, a silence of 2.5 s costs segments in the viewers' first seconds, and none once they have settled.
Its relay has no children in the mesh, so cutting their share would not be a whole mend. No test shows their part, which makes the danger last much longer.
