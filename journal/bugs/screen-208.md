# screen-208: a page that had rested never played the next broadcast

**Found by** an independent test of the page's fixes.

**How it showed.** At the bare address it joined a new broadcast, showed nothing, and said "Live".

**Cause.** The fix for segments that were reported twice drops any number that has been seen, and a new broadcast begins again at 1.

**Mend.** If the key or name has changed during a rest, the player forgets all that it kept.

**Test.** `TestAPageThatRestedPlaysTheNextBroadcastAtTheBareAddress`.
