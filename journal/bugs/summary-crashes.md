# summary-crashes: Crashes seconds apart left a summary low or high, with no doubts

**Found** by an independent test of the servers: 12 to 18% low after twelve crashes. Another lost half of a match to a full disk and a restart.

**Cause.** An answer makes a viewer forget the report before, which was not always saved by then. And a minute claimed every report that had ended before its last save, so one that came again after two crashes was dropped, while one whose answer was lost counted twice.

**Fix.** A member has a viewer keep its reports until the earlier is on the disk, for up to two minutes. Each minute lists exactly the reports that are in it, until none can come again.

**Cost.** One more Hello from each of the panel after a restart. A minute's file holds about 70 kB of aliases for a full panel, for 21 minutes.

**Test:** `TestEachReportCountsOnceThroughCrashesInARow`.
