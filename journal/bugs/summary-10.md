# summary-10: After going back to 0.3 and upgrading again, earlier summaries said that nobody had watched

**Found** by an independent test of the fix of [summary-6](summary-6.md), which had caused it.

**Cause.** Release 0.3 made its folder again beside the renamed one. The next rename then failed, and only the newer folder was read.

**Fix.** The two are joined, minute by minute.

**Test:** `TestCountsThatAreRefiledJoinThoseThatAreThere`. It costs nothing.
