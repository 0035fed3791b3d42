# channel-last-tracker: a retirement that one channel refused took its last tracker all the same

**Found** by an independent test of the first fixes. Nobody could join it.

**Cause.** It followed the other channel's command, from the book of servers, with none of a command's checks.

**Fix.** A decision that would leave no tracker, or too many servers, waits until another makes room for it.

**Test:** `TestAChannelKeepsItsLastTrackerUntilItHasAnother`.
