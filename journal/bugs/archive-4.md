# archive-4: a blank member looked ready before it had the archive

**Found by:** the audit, in which blanking members in turn left 49 of 103 segments on no majority. A long independent run once lost 29 segments from every member, probably in this way.

**Cause:** A member was well once it had the log, which has only the video that is not yet due.

**Fix:** A member says what it lacks, and is not ready until that is nothing. One that holds the only copy of anything is not retired. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestMembersThatAreBlankedAsSoonAsTheLastLacksNothingLoseNothing`.
