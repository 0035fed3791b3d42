# screen-203: rewinding went into the match before

**Found by** an independent test of the page.

**How it showed.** The first match played under the second's title.

**Cause.** The tab told matches apart only by a break of ten minutes, after which it also dropped video that a paused viewer had yet to see.

**Mend.** It goes by the signed programme.

**Test.** `TestRewindingStopsAtTheStartOfTheMatchOnTheScreen`.
