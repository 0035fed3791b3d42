# archive-22: with under 1 GB free, every member that restarted stayed unready

**Found** by an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause.** A member with no room cannot copy what it has missed.

**Fix.** The archive warns at 1 GB, and stops at 128 MB. Below that, a member is ready if two others hold each segment that it lacks, since the next replacement then leaves a copy.

Answering 200 whatever the others hold was tried, and undone: that invites the replacement of the only copy.

**Test:** `TestAMemberWithNoRoomDoesNotStayUnready`.
