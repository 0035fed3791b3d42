# group-42: The last member to be retired restarted as the origin

**Found** by an independent test of match days, on real processes.

**Cause.** Its log named one member, and a single origin may change its address.

**Fix.** An address that the log has retired does not take the log over.

**Test:** `TestTheLastMemberToBeRetiredDoesNotRestartAsTheOrigin`.
