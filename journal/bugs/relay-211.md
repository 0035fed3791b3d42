# relay-211: one tracker's refusal set the clock by which tickets are judged

**Found by** an independent test of the clients.

**How it showed.** Viewers with good tickets said that those had expired, and hung up on their neighbours.

**Cause.** The time in a refusal was taken with no vote.

**Mend.** It is taken only by a viewer that doubts its clock, or has no neighbour. The first fix never took it, but a computer that has slept learns of its ticket's end in no other way.

**Test.** `TestOneRefusalMovesTheTimeOnlyOfAViewerThatNoNeighbourAdmits`.
