# false-reach: a viewer that overstated its reach took whole parents, and every root (partly open)

**Found by** reading, and then by a simulated liar that was written for it (`overreach`).

**Showed.** Four among 120 tight viewers cost the rest 16% of the base at a delay of 3 s, and 27% at 2 s. After a restart of the origin, one cost 15%.

**Cause.** A parent let a child have four shares of its lanes, and a share grew as the other children were starved. The origin gave every stripe to whoever claimed the largest tree.

**Mend, cost and what is left.** See [a share of the lanes](../a-share-of-the-lanes.md).

**Tests.** `TestAChildThatCameFirstGivesBackWhatIsOverItsShareWhateverItSaysThatItReaches`, `TestOneChildOfManyCannotTakeEveryLane`, `TestAFalseReachDoesNotMakeAChildTheRootOfMostStripes`
and `TestFalseReachesDoNotWinEveryRoot`. `TestAFewWhoOverstateTheirReachCannotTakeThePicture` is expected to fail.
