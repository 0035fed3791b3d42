# archive-22: with under 1 GB free, every member that restarted stayed unready

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The redesigned archive stopped at 1 GB, so a member could not copy what it had missed.

**Fix:** It warns at 1 GB, and stops at 128 MB. Below that, such a member is still unready, and says why: to call it ready would invite the replacement of the only copy.

**Test:** `TestAnArchiveThatFailsIsAWarning`.
