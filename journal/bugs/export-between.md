# export-between: an export blamed the feed for the time between matches, and did not wait for the second of two that were closing

**Found** by an independent test of the operator's tools.

**Causes.** Any time with no segment was a pause. And only the oldest match that was closing was waited for, so the next "has had no video yet".

**Fix.** A hole between two matches' segments says that no match was live, unless either lacked its feed there, which an independent test of this mend found. The match that is named is waited for.

**Tests:** `TestTheTimeBetweenTwoMatchesIsBlamedOnTheFeedOnlyIfOneLackedIt`, `TestAnExportWaitsForAMatchThatIsClosingBehindAnother`.
