# summary-2: Reports that were answered just before a crash were lost

**Found** by the audit's plan `season`, as group-5: a peak of 7 for 8.

**Cause.** A viewer forgot its report once it was answered, which was before it was saved.

**Fix.** A viewer sends its last report again with the next, and each minute says which of the latest reports it has. This is [carried over](../bad-lines-and-stale-answers.md) from cf260e37.

**Tests:** `TestEachReportCountsOnceThoughEveryMemberCrashes`.

**Cost.** None on the wire, since a Hello is padded.
