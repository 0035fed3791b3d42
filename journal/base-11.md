# base-11: Quality stays low, or will not settle

**Open.** Some small audiences stay at an efficiency of 0.3 long after their faults end (K21). Five viewers on an origin of 3 Mbps change quality many times a minute (K52).
`doomsayers-tight` at 10,000 viewers has left one under 99% on some seeds. That is too rare and too large for a test, and was not run again.

**Cause.** Not traced.

**Tried.** Nothing.

**Tests.** `TestSimulatedQualityReturnsAfterFaults` and `TestSimulatedFewViewersDoNotChangeQualityEveryFewSeconds`, which are expected to fail.
