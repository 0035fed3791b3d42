# sec-9: False Needs kept the base from the origin's honest children

**Found by** the independent review of f5c650e.

**Showed.** Liars who were two thirds of the origin's children swallowed a block of most bases. On real processes, 400 from 100 addresses cost each viewer 9 segments in 26.

**Cause.** Every offer went by a count of the children. And each copy that a liar took put the block further back in the origin's queue, until an honest child's request was refused.

**Mended.**

- *Turns* (`seeder/turns.go`). Children who pass blocks on need one copy between them, so each needs less than one who keeps them. When the base is sent again, the child that has claimed least goes first.
  So the honest have their part of the upload, in blocks that they lack. A new child is presumed to have claimed what is usual, so a new address gains nothing.
- The children who came first are *owed* each late block of the base that they need (`seeder/owed.go`). There are as many as could have the whole base from a third of the upload: 50 at 60 Mbps, and none under 4.8.
  Each fills only as much of a place as it claims. Counting each as a whole one cut off viewers behind strict NATs, who live on the origin: in the explorer's scenario 5100218,
  7.4 of 61 missed over 1% of the base, on average over 36 seeds. It was 3.6 when 65% was owed, and is now 2.6.
- Only three copies count against the base in the origin's queue; with none, a mesh lost more segments after a jump in the numbers.

An origin that can send six copies of the base now gets it to three honest children among nine liars.
One that is too small to owe the base keeps turns only for a child that enough others claim more than, and for a block that is late or has gone only to such others.

**What lost.** Owing 65% of the upload, with no turns: it left too little when the first were liars. Owing anyone at an origin of six copies, for the same reason.
Turns for every need at a small origin: an honest mesh of 150 at 2 Mbps collapsed in one run of twelve, and a child that could reach nobody else lost a seventh of its segments.

**Cost.** Liars can draw the base again and again, which the upper layers pay for. The honest children's part of the upload must come to about one and a half copies of the base: see [sec-34](sec-34.md).

**Test.** `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers`, `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromTheRest`, `TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack`,
`TestFalseNeedsFromAHundredNetworksCannotTakeThePicture`, `TestChildrenWhoClaimNothingLeaveTheBaseOwedToLaterOnes`, `make floods`.
