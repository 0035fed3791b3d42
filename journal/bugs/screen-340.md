# screen-340: a repeated segment was logged as a take-over

**Found by** reading the logs of the audit's plan `stale`, which repeats old segments. They had dozens of take-overs, where there had been two.

**Cause.** The dashboard took the encoder that last got a 200 for the main one. A repeat gets a 200 too.

**Fix.** An acknowledgement of an older number does not count. It costs nothing.

**Test.** `TestARepeatOfAnOlderSegmentIsNoTakeOver`.
