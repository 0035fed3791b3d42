# archive-15: an export judged every match by the first one's ladder

**Found by:** an independent test of real processes, in which a file that did not fit was allowed. `--all --layer 3` was also refused if the first match had two layers.

**Cause:** One manifest stood for the whole selection.

**Fix:** Each match is measured by its own.

**Test:** `TestEachMatchIsMeasuredByItsOwnLadder`.
