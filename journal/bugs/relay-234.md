# relay-234: a member that had been away gave an old newest segment, and a wrong audience

**Found by** an independent test of the ledger.

**Cause.** The newest segment in `now` rose only with one that was still in flight. And the census was shown before the viewers' reports had come round again.

**Mend.** A notice of a pause raises the newest too. For 12 s after it has been away, a member shows the census of one that has not, and until it has heard from one, its verdict is `starting`.

**Tests.** `TestAServerThatReturnsInAPauseNamesTheNewestSegment`, `TestAMemberThatHasBeenAwayShowsTheOthersAudience`.
