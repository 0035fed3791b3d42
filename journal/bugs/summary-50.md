# summary-50: a member that was cut off counted the next match in the last one's summary

**Found by** an independent test of the core, on real processes: 60 s of viewing became 164.

**Cause.** It filed reports by its own old programme, and the others then copied its heavier minutes.

**Fix.** No order can change the screens sooner than a delay after the last entry that a member has. Beyond that, its reports wait until it has caught up.

**Test:** `TestAMemberThatIsOutOfDateFilesNothingUnderTheMatchThatItLastKnew`.
