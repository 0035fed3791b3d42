# group-26: the verdict was green with every listed tracker dead

An independent test of the servers found it. Nothing looked at trackers. Likewise, a failing member went unreported between matches, and only `doctor` compared settings.

**Fix.** Each now has a finding.

**Test.** `TestAListedTrackerThatDiesIsReported` and `TestAMemberThatFailsOrDiffersIsReportedBetweenMatchesToo`.
