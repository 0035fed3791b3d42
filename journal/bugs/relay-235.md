# relay-235: after an empty false start, a restarted relay never ended its playlist

**Found by** an independent test of the ledger. **Cause.** The relay read only the match that had ended last, which had no video, and the signed programme might not have the one before.

**Mend.** The programme reaches back to the last match with video, and the relay reads every ended match in it. **Test.** `TestAnEmptyFalseStartDoesNotHideTheEndOfTheMatchBefore`.
