# group-13: a reboot, or the loss of every disk, put the clock back, and viewers played late

An independent test with faulty disks found it. A member with no time took the first that an encoder gave. That request had waited for up to 0.9 s while the origin started, or on its way to the leader. The first guess was the ingest's threshold for held-up requests, but two other paths did not pass through that.

**Fix.** An encoder now sets the clock only if it agrees with the wall clock, or with its own word from 80 ms or more before. On a machine whose clock is wrong, that costs one retry. Believing the wall clock within a few seconds was rejected, since a fast one would then move the time unannounced.

**Test.** `TestARequestThatWasHeldUpDuringARebootDoesNotPutTheClockBack`.
