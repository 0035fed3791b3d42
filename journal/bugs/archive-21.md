# archive-21: after a full disk, the backlog kept the archive from ever resuming

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The redesign counted a copy as growth, although the ledger on the same disk then deletes its own.

**Fix:** Such segments are moved even when there is no room to spare.

**Test:** `TestABacklogOnTheSameDiskIsMovedThoughThereIsNoRoomToSpare`.
