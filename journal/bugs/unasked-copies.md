# unasked-copies: a small audience is sent blocks that it has already (open)

**Found by** a real run, in which near viewers kept 67 MB of the 126 that the origin sent.

**Cause.** For 300 ms the origin meets standing requests unasked. Viewers who are each other's parents have passed the block on by then.

**Tried** (commit fbca3df9): a block goes unasked only while its copies are under an eighth of the audience. Twelve simulated viewers and a 60 Mbps origin, on five seeds:

| round trips | duplicates | the origin's upload in blocks |
| --- | --- | --- |
| 1 to 4 ms | 16% to 1% | 19% to **27%** |
| 20 to 120 ms | 6% to none | 28% to 25% |

The waste goes, but near viewers then take more from the origin, and its cost was the complaint. So it was not kept. It was not tried on real sockets, where a limit of 20 ms had cut the origin's bytes by a fifth.

**Test.** `TestASmallAudienceIsNotSentWhatItHasAlready` is expected to fail.
