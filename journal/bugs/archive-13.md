# archive-13: `export --from` cut the wrong part once a match's start was deleted

**Found by:** an independent test of real processes.

**Cause:** The start was counted back from the first segment that was left, as if the feed had never paused.

**Fix:** It is counted back only within one unbroken run. Otherwise an offset is refused, and a date and time still work.

**Test:** `TestATimeIntoAMatchIsRefusedIfItsStartIsUnknown`.
