# summary-upgrade: an upgrade from 0.5 in a match counted reports twice

**Found** by independent tests of the core and of the tools. Six viewers had a peak of 10, and 312 s for 270, with no doubts.

**Cause.** Release 0.5 says which reports a minute has by a time and a short list. This one lists them all, and read neither. So the reports that other members handed over were counted again.

**Fix.** A minute of 0.5 is taken over with its claim. This release writes the time too, since a member of 0.5 may take the minute back. The same run now gives 6, and 270 s.

**Cost.** A report from before the upgrade that nobody had heard by then is left out.

**Test:** `TestAMinuteThatRelease05SavedCountsNoReportAgain`.
