# screen-322: a page asked for ever for a short file that had no length

**Found by** a second reading of the tests that the mend of broken downloads changed.

**Cause.** Such an answer may have been cut short on the way, so it never counted as the host's own file.

**Fix.** It counts once it has come four times at one size. Twice was too few: an independent test had a proxy cut it twice at one place.
**Test.** `TestAPageWhoseHostHasADamagedPlayerStopsAndSaysSo`, which has its case of 47688dc1 back.
