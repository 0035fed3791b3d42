# summary-21: A standalone tracker swallowed an outage's reports

**Found** by an independent test of match days, on real processes.

**Cause.** It answered viewers, who then forgot their reports, while it had no origin to pass those to.

**Fix.** After 1.5 s with no word from the origin its answers say so, and viewers keep their reports. Those that it answers before then are [repeated with the next](summary-9.md).

**Test:** `TestALoneTrackerSaysWhenItCannotPassReportsOn`.
