# feed-224: an old copy of a playlist went on air if it was finished, or came twice

**Found by** an independent test of the feed's fixes.

**Cause.** An unknown list that had ended was believed at once, and one step of growth proved a restart.

**Mend.** Neither counts until six readings in a row have not shown the live list. So a real restart may be followed up to 2.5 s later. One that has new bytes under a known name is still followed at once. [feed-226](feed-226.md) is what remains.

**Test.** `TestAFewOldCopiesInARowAreIgnored`.
