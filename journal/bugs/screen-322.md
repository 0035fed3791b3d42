# screen-322: a page asked for ever for a short file that had no length

**Found by** a second reading of the tests that the mend of broken downloads changed.

**Cause.** Such an answer may have been cut short on the way, so it never counted as the host's own file.

**Fix.** It counts once it has come twice at one size. **Test.** `TestAPageWhoseHostHasADamagedPlayerStopsAndSaysSo`, which is back in its form of 47688dc1.
