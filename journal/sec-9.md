# sec-9: False Needs kept the base from the origin's honest children

**Showed.** Liars who were two thirds of the origin's children swallowed a block of most bases. On real processes, 400 from 100 addresses cost each viewer 9 segments in 26.

**Cause.** Every offer went by a count of the children. And each copy that a liar took put the block further back in the origin's queue, until an honest child's request was refused.

**Mended.** The children who came first are *owed* each late block of the base that they need, whatever the rest say (`seeder/owed.go`). There are as many as could have the whole base from 65% of the upload:
97 at 60 Mbps. Only three copies count against the base in the origin's queue; with none, a mesh lost more segments after a jump in the numbers. On real processes the same flood now costs no segment and no layer.

**Cost.** Liars among those children can each draw the whole base, which the upper layers pay for.

**Left.** An origin that could owe fewer than twelve, which is one under 7.4 Mbps with the default base, owes none. Owing the first three of twelve was tried: when they are liars
they take half of the upload, and seven liars then did more harm than before. Liars who come first are [sec-34](sec-34.md).

**Test.** `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromTheRest`, `TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack`, `TestFalseNeedsFromAHundredNetworksCannotTakeThePicture`, `make floods`.
Still failing: `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers`.
