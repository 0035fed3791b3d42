# summary-lone-tracker: with a standalone tracker, crashes lost reports, with no doubt

**Found** by an independent test of the core. A full disk and then a restart gave 448 s watched for 560. Twelve crashes gave 481 for 552.

**Cause.** A member leaves a report with its viewer until the one before is saved. A standalone tracker cannot tell, and answers whenever the origin has lately spoken.

**Fix.** After an outage of the whole origin, a gap in any viewer's numbers is a doubt. Both runs now have one, and with no such tracker both are still exact, with none.

**Not built.** To keep those reports, the origin would have to tell its trackers how far it has saved, and each tracker remember when it heard each viewer. They are still lost.
A bare "I am not saving" would not do: one member's bad disk would then have a sound group's viewers hold their reports, and leave with them.

**Test:** `TestReportsThatAViewerForgotBeforeTheyWereSavedLeaveADoubt`. `TestAStandaloneTrackerLeavesReportsWithViewersWhileTheOriginSavesNone` is expected to fail.
