# order-51: A start just after a reboot aired the encoder's backlog

**Found** by an independent test of match days, on real processes.

**Cause.** An entry that is made before the clock is set has no time, so the start got that of the entry before.

**Fix.** An order waits for the clock, as a segment does.

**Test:** `TestAStartAsTheOriginReturnsAirsNoBacklogAndNumbersNoBreak`.
