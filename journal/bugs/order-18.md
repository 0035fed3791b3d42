# order-18: A stalled feed interleaved two encoders

**Found** by an independent test of the ledger.

**Cause.** Each took over because the other was behind.

**Fix.** See [Take-overs](../take-overs.md).

**Test:** `TestAStallOfTheFeedDoesNotInterleaveTwoEncoders`.
