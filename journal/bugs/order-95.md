# order-95: a false start gave its title to the end of the match before

**Found by** an independent test of the core, on real processes.

**Cause.** Viewers were sent only the match that had ended last, though an earlier one was still on their screens.

**Fix.** They are also sent any that were on screen when that one was started, and show the first that has not left it.

**Test:** `TestAFalseStartDoesNotHideTheMatchThatIsStillOnScreen`.
