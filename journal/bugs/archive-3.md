# archive-3: replacing each member in turn lost earlier broadcasts

**Found by:** an independent test of real processes, which followed the guide.

**Cause:** A member copied only the current broadcast.

**Fix:** Members list and copy every broadcast. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestABlankMemberSaysWhatItLacksUntilItHasEveryBroadcast`.
