# summary-9: A minute is short if no one member heard all of it (open)

**Found** by reading, as new-5. It takes a member that is cut off and then restarts, a cut of over ten minutes, or members that are each down for a different part of one minute.

**Cause.** Members keep only sums, and take the largest count of each minute. Two sums cannot be joined without knowing which reports they share.

**Not fixed.** Two designs were thought through, and neither was built:

- Keep a count for each member that first heard a report, take the largest of each, and add those. That needs no handing over. But a viewer that repeats a report on both sides of a cut is counted twice, which `TestEachReportCountsOnceThoughTheGroupIsSplit` forbids.
- Save each report under its keyed hash until every member has it. That is exact, but keeps one viewer's figures on disk for as long as a member is away, against the promise that none are kept.

**Test:** `TestMembersThatEachMissPartOfAMinuteHaveAllOfItBetweenThem`, which is expected to fail.
