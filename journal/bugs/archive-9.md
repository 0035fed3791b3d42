# archive-9: a segment was acknowledged with its video on one disk of five

**Found by:** a reading of the code. A run of three real members did not show it, and a simulated group of five did.

**Cause:** A member whose disk had damaged an uncommitted video passed the entry on without it. A member that had the video then led, committed the entry, and answered the repeat.

**Fix:** A leader answers a repeat only once it has committed that video in its own term. Refusing entries without video was rejected, since the log would stop for good if every copy were damaged.

**Test:** `TestASegmentIsAcknowledgedOnlyOnceAMajorityHasItsVideo`.
