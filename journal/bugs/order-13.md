# order-13: A lost or restored disk aired the test card, or served nobody

**Found** by an independent test of restores.

**Cause.** A missing or doubtful programme was believed (lim-8).

**Fix.** See [What a log in doubt believes](../a-programme-in-doubt.md).

**Test:** `TestARestoredOriginAirsNothingAfterTheEndOfAMatch`, `TestABlankDiskHasItsProgrammeBackFromAViewer`.
