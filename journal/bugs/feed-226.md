# feed-226: an old playlist goes on air if a cache serves it six times in a row (open)

**Found by** reading the code. It is the rest of [feed-224](feed-224.md).

**Cause.** A list that is unknown, and finished or growing, then looks just like a restart.

**Not fixed.** A longer wait would delay every real restart. The list could be read again while a finished one is played, to go back if the live one returns.

**Test.** `TestAnOldFinishedListIsIgnoredThoughACacheKeepsGivingIt`, which is expected to fail.
