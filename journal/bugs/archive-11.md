# archive-11: a blank member said that the match's start did not exist

**Found by:** an independent test of real processes, through a relay and a CDN.

**Cause:** Rewind went by the member's own archive.

**Fix:** It goes by what any member holds, and reads through them. Until they have said, it answers 503. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestMembersThatAreBlankedAsSoonAsTheLastLacksNothingLoseNothing`.
