# archive-12: rewind reached a rehearsal from before `rewind_s`

**Found by:** an independent test of real processes.

**Cause:** The reach was counted in segments, and a pause uses none.

**Fix:** The oldest segment within reach is found by its due time.

**Test:** `TestAPauseBringsNoOlderVideoWithinReach`.
