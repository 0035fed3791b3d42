# archive-22: with under 1 GB free, every member that restarted stayed unready

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The redesigned archive stopped at 1 GB, so a member could not copy what it had missed.

**Fix:** Only in part. It warns at 1 GB, and stops at 128 MB. Below that, such a member is still unready, and says why: to call it ready would invite the replacement of the only copy. A full fix needs separate answers for "can serve" and "may be relied on for the next replacement".

**Test:** `TestAnArchiveThatFailsIsAWarning`, and for what is open, `TestAMemberWithNoRoomDoesNotStayUnready`.

Answering 200 in that case was tried, and undone: the guide says that a 200 allows the next replacement.
