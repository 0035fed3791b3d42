# base-311: the origin sent each block of a backlog twice to the same child

**Found by** tracing simulated failures.

**How it showed, and why.** In seed 81001318 the whole audience lost six segments at a cover of 3. A block that goes on a standing request was advertised too if the child needed it, and in a backlog every child needs everything. The child asked for it, was refused while it was queued, asked again, and got a second copy. That took half of the origin's upload.

**Fix.** No block of a segment that was held back goes on a standing request. The child asks for what it wants.

**Tried first.** The origin hid such a block until it had had time to arrive. That did as well, and also applied with no outage, where about one block in fourteen is still a repeat at a delay of 2 s. But one seed of `TestSimulatedPoorCrowdPutsNoWatcherOut` then failed, and it took more code. That scenario failed on 2 seeds of 140 with it, and on 2 without.

**Test.** `TestABlockOfABacklogIsSentOnceToAChildWithAStandingRequest`.
