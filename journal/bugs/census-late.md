# census-late: a member that has been away can count viewers who have left (open)

**Found** by a siege of a group: 2 readings of 423 were one too high. Both were one member's, in the same second, on two channels. Its record was not kept.

**Cause,** by reading and by the test. Reports that members pass on have no time, so one that has waited in a socket is fresh when it comes.

**Not fixed.** It needs a time in that message, which members of 0.5 would have to ignore.

**Test:** `TestAReportThatWasHeldUpDoesNotBringBackAViewerWhoHasLeft`, which is expected to fail.
