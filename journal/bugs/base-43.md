# base-43: a viewer waits for a block on parents that are too slow to send it

**Mended** in [rushes and queues](../rushes-and-queues.md#dialling-in-vain). The slow parents had spent their upload on handshakes.

**Found by** the author of the mends to [base-41](base-41.md) and [base-42](base-42.md), in what they left.

**How it shows.** In base-41's audience, 4 of 60 simulated runs still have one viewer under 99% of the base. Where the fast two come late it is about one in 60, or fewer. At 9ea6e60, and at 3afa30b, 4 of seeds 1 to 40 fell short. Those that were looked at were newcomers, in their first 20 s.

**Cause, in the one run that was traced.** The origin gave a block's first copy to a viewer of 0.1 Mbps. The newcomer had one fast parent, which got the block only 5 s later.
Meanwhile and afterwards it asked slow parents six times. Each held the request for about 2 s, and the one that at last sent the block was too late.

On real processes, one of two runs with the fast viewers first still left a newcomer that shared a thin uplink dark for 18 segments, and told `not_receiving`. For 25 s it had 2 or 3 parents, of which only the origin
sent much, while it had taken on 6 or 7 children. That may be a second cause, and was not traced. Two later segments were each skipped by 3 or 4 viewers.

**Tried**, with an earlier form of base-41's mend. After three failures the next parent is drawn by lot. Taking no parent to be sooner than it says itself changed nothing: 10 of 240 runs fell short either way.
Telling the origin at once of a block that only slow parents hold left 2 of 18 short, as before.
Waiting for a proven parent that is busy, where it should be twice as soon as a free one that needs over 0.4 s, left 5 of 120 runs short, against 4. They missed 31 segments, against 39. That is within chance, and it was not kept.

**Test.** `TestSimulatedTwoFastViewersLeaveNobodyShort`, marked as expected to fail.
