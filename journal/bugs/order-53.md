# order-53: A rehearsal's segment came out of a broken line, and began a match

**Found** by an independent test of match days, on real processes.

**Cause.** Its age was believed, since no segment had gone out by which to see a silence.

**Fix.** Before a match has had video, each request waits 20 ms, and is dropped if its sender has hung up.

**Test:** `TestASegmentWhoseSenderHasHungUpBeginsNoMatch`.
