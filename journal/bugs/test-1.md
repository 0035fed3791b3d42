# test-1: the test of skips on a slow link was never run

**Found by** the independent review of f5c650e.

**How it showed.** `make test` passed while skips were reported late.

**Cause.** The test was left out under the race detector, and its name did not match the run without it. Its cases also stopped at 5 kbps and 30 s,
just short of those that failed.

**Mend.** It is renamed, and goes down to 0.5 kbps and up to 120 s, on both wires.

**Tests.** `TestSimulatedSkipsAreReportedOnTimeWhateverBefallsTheViewersLink`.
