# summary-20: A member could be retired with minutes that no other had

**Found** by reading.

**Cause.** The check before a retirement looked only at the archive.

**Fix.** Another member first copies and saves all its fuller minutes. At first that refused to retire a member that had just died, so it is tried again until that shows.

**Test:** `TestAMemberThatLeavesHasAnotherSaveItsMinutes`.
