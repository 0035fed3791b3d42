# screen-331: a paused page never rested between matches

**Found by** an independent test of the page.

**Cause.** The count of paused seconds left out those off air.

**Fix.** It counts them too.

**Test.** `TestAPageThatIsPausedBeforeAMatchRests`.
