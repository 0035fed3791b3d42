# base-91: a viewer that lost its parents for seconds stayed in a full relay's queue, beside an idle origin

**What was open here is mended by [relay-over-https](../relay-over-https.md).**

**Found by** a model's independent test of the promises.

**How it showed.** A link's only relay was full, and the origin nearly idle. Three viewers lost UDP for 5 s. They then said `queued` for 45 s or more, with no parent, and had as few as 20 of 78 bases.

**Cause.** In a relay's queue, every Hello went to the relay, and the origin was not dialled. A full relay gives no contacts, so only another viewer's call could bring one back.

**Mend** (`network/fallback`). A viewer that has ever had a parent beyond its own network, and now has none, still sends its Hellos to the tracker from that queue, and may dial the origin.

**Checked** on the real programs. Of five runs before, four failed so. Of seven after, one of them with other faults, six missed nothing. The seventh ran on cores so full that the origin lost segments and the relay was unhealthy. Viewers skipped there, and three were still without a picture at its end. That was not traced.
Its seed was run again on cores with room: 162 bases were missed without the mend, and none with it.

**Test.** `TestAViewerThatHasBeenInTheMeshGoesOnLookingForItFromARelaysQueue`.

**Cost.** If such a viewer's UDP never returns, it goes on calling for as long as it is queued.

**Newcomers.** That left out one who had never had a parent. Those who came in an outage of the origin missed 2 to 6 bases that they were owed, and in one run two were still queued after a minute.
Now a relay names the origin to one of its queue a second, or ten at once, and that viewer dials it once. It says no Hello to a tracker, so it is not counted twice. If the origin becomes its parent, it leaves the queue.
Each full relay may so cost the origin a handshake a second, however many have no UDP. `TestNewcomersInTheQueueCallTheOriginButFewAtATime` fails without it.

On the real programs, newcomers had missed bases in four runs or more with one seed, and after the mend in none of four with that seed, nor in one with another. Two of the latter failed in ways that were seen before too: a relay's own viewer missed two bases, and one was slow to say `off_air`.
A first version passed over a socket's first Hello. Newcomers then waited 8 s for the next, and still missed 3 to 6 bases.

**Open.** Each of these has a test that is expected to fail.

- The census and the relay both count such a viewer. With 7 of 11 playing and three of these waiting, the base on time read 0.50, where before the mend it read 0.64. `TestAQueuedViewerThatWasInTheMeshIsCountedOnce`.
- If it can reach no tracker, it hears from the relay only once a round, and says `no_room` and `no_signal` in turn. Before the mend it kept to `no_room`. `TestAQueuedViewerThatWasInTheMeshNeedsNoTracker`.
- In a long queue a newcomer's call comes by lot. Of 100, in virtual time, 45 had called after a minute, and 69 after two. It calls only the origin, so it stays if that has no place for it. `TestEveryNewcomerInALongQueueLooksForTheMesh`.
  That test first allowed one minute, in which the relay may send only 77, so it could never have passed. It now allows two, and passed with a trial relay that sent each viewer only once.

**Tried.** The viewer told the relay each second that the census had it, and sent the next Hello to the relay if a tracker had not answered. In one real run of each, the ratio was mostly 0.64 again, and nobody said `no_signal`.
The second test still saw it once. It adds two rules, and gives an advert a second meaning, so it was left out.
With the first mend taken out, and only the relay's word left, the first two tests pass. But a viewer that lost its parents for seconds would then wait its turn in a long queue too. A picture matters more than a figure, so the mend stays.
