# feed-240: the dashboard was green while viewers waited out a restart of the encoder

**Found by** an independent test of the operator's tools.

**Cause.** Only the running encoder's own reports counted towards the last 30 s.

**Mend.** The dashboard remembers when a match last had no feed.

**Test.** `TestTheRestartOfTheOnlyEncoderIsNoTakeOver`.
