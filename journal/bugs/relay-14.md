# relay-14: a newcomer to a full relay had too little in hand for a short freeze

**Found by** the independent check of the promises.

**How it showed.** On real processes, a relay of 3 Mbps had its five places filled at once. Some of those viewers waited 7 s for a picture, and had under 2 s in hand.
When the relay froze for 2.5 s, they lost two or three segments. That broke R2 and B3 of [the promises](../../docs/promises.md).

**Cause.** A newcomer starts with little in hand, and gains only by what it is sent above the base's rate. A full relay has little to spare.
Its children in the mesh share the upload too: in one run they got 163 kB/s for 25 s, while the sockets got 169 of the 250 that five bases need.
The plan counted a child only once it had taken a base, and the port has only what the mesh leaves. So a child that was starved, or had lost its socket, gave its part to the mesh, and the relay could take that for a strain.

**Mend.** A viewer that has just been given a place shows no picture until it holds 4 s of the base, or half of a shorter delay. It begins with the segment that is due that much later, which even a slow
relay can send in time. Only with all later ones whole does it go back for earlier ones, newest first, so a quick relay still gives a quick picture. After a delay it takes any start, as before.

The mesh also makes way for a child from when it is given a place, until it is found idle. On real sockets, with ten children in the mesh and five viewers at once, the mesh kept about 163 kB/s in two runs of four,
and the relay gave up a place. With the mend it had about 50 from the second second on, and nobody skipped, in five runs of five.

Simulated, from arrival, at ten phases of a segment. The losses are of 30 silences of 2.5 s, in the first 3 s after the picture.

| download, in bases | first picture before | after | segments lost before | after |
| --- | --- | --- | --- | --- |
| 1.05 | 7.0 s | 6.2 s | 370 | 0 |
| 1.3 | 6.1 s | 6.2 s | 67 | 0 |
| 1.53 | 4.9 s | 6.2 s | 29 | 0 |
| 2.5 | 3.4 s | 4.9 s | 22 | 0 |
| 5 | 2.8 s | 3.6 s | 5 | 0 |
| 50 | 2.6 s | 2.7 s | 0 | 0 |

Fetching simply the newest first left holes as new segments came, and at 1.15 the picture took over 9 s once it waited for those.

**Tests.** `TestNewcomersToAFullRelayLoseNothingByAShortSilence`, `TestAViewersFirstPictureFromARelayComesWithEnoughInHandForAShortSilence`. `TestTheMeshMakesWayForChildrenWhoHaveYetToTakeABase` has the plan.

**Cost.** A first picture from a relay comes up to 1.5 s later. Of those 25 viewers two waited about 10 s for it, having begun again on a new socket.
Strangers who keep asking for places, and take nothing, can hold a relay's gift to the mesh to its tenth.
