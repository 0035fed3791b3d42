# base-91: a viewer that lost its parents for seconds stayed in a full relay's queue, beside an idle origin

**Found by** an independent tester of the promises.

**How it showed.** A link's only relay was full, and the origin nearly idle. Three viewers lost UDP for 5 s. They then said `queued` for 45 s or more, with no parent, and had as few as 20 of 78 bases.

**Cause.** In a relay's queue, every Hello went to the relay, and the origin was not dialled. A full relay gives no contacts, so only another viewer's call could bring one back.

**Mend** (`network/fallback`). A viewer that has ever had a parent beyond its own network, and now has none, still sends its Hellos to the tracker from that queue, and may dial the origin.

**Checked** on the real programs. Of five runs before, four failed so. Of seven after, one of them with other faults, six missed nothing. The seventh ran on cores so full that the origin lost segments and the relay was unhealthy. Viewers skipped there, and three were still without a picture at its end. That was not traced.
Its seed was run again on cores with room: 162 bases were missed without the mend, and none with it.

**Test.** `TestAViewerThatHasBeenInTheMeshGoesOnLookingForItFromARelaysQueue`.

**Cost.** If such a viewer's UDP never returns, it goes on calling for as long as it is queued, and the dashboard may count it both in the mesh and in the relay's queue.
One that came while its UDP was down, and so has never had a parent, still waits for a place or another viewer's call.
