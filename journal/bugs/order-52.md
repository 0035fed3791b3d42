# order-52: The break between two matches was numbered as skipped video

**Found** by an independent test of match days, on real processes.

**Cause.** The origin was down for the break, so it promised no pause, and the encoder counted what it had dropped.

**Fix.** Nothing is numbered before a match's first segment.

**Test:** `TestAStartAsTheOriginReturnsAirsNoBacklogAndNumbersNoBreak`.
