# feed-254: a break in a playlist never ended, and some text was lost from date ranges

**Found by** an independent test of the feed.

**Cause.** Each tag was read alone, though a later one may leave out its start, or repeat it. Joiners in emoji were taken for control characters.

**Fix.** A tag is read with the earlier ones of its ID.

**Test.** `TestABreakEndsWhereItsLastTagSays`.
