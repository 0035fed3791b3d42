# wire-12: `watch` passed its download limit in its first 10 s

**Found by** an independent test of the clients. It was the rest of [relay-214](relay-214.md).

**Cause.** A relay's pace counted what the mesh brought, but the mesh's did not count what a relay brought. A limit of 300 kbit/s took 356.

**Mend.** Both count both. That run then took 305, and one with a limit of 500 took 541 where it had taken 551.

**Test.** `TestWhatARelaySendsCountsAgainstAStatedLimit`.

**What failed.** The first guess was that a base comes whole, so the relay was given a longer rest after each. That changed nothing: a count by protocol showed only one base from it.
