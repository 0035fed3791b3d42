# archive-17: `export` refused times that `match` accepted

**Found by:** a reading of the code.

**Cause:** each command had its own parser.

**Fix:** they share one.

**Test:** `TestAPartIsChosenByTheMatchsTimeOrTheClocks`.
