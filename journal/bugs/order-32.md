# order-32: A number that an image used again kept its address in HLS

**Found** by a review of the known issues.

**Cause.** The run went on across the start (lim-11).

**Fix.** A start of one origin begins a new run unless the encoder has a receipt. That costs such a feed a discontinuity.

**Test:** `TestANumberThatAnImageUsesAgainIsInAnotherRun`.
