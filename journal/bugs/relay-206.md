# relay-206: a lone tracker could get the paid video

**Found by** an independent test of the servers.

**How it showed.** A tracker passed on a relay's report, and was given the secrets. It could also answer with a secret of its own.

**Cause.** A relay reported to every tracker, and a report was good for ever.

**Mend.** It reports only to members that the broadcaster has signed for, and a report bears the time. A relay of 0.3 is therefore refused until it is upgraded.

**Test.** `TestARelayReportsToTheOriginAndNeverToALoneTracker`, `TestAnOldReportDrawsNoSecret`.
