# feed-226: an old playlist went on air if a cache served it six times in a row

**Found by** reading the code. It was the rest of [feed-224](feed-224.md).

**Cause.** Only the count of readings told an old copy from a restart.

**Mend.** A list is judged by its dates, and by whether there has been time to make it. See [keeping-the-place](../keeping-the-place.md). The same mistake aired an old list with higher numbers at once, and lost the place in a list that came back.

**Test.** `TestAnOldFinishedListIsIgnoredThoughACacheKeepsGivingIt`, `TestAListIsJudgedByWhenItCanHaveBeenMade`, `TestAListThatComesBackGoesOnFromWhereItWasLeft`.
