# order-42: A take-over between erratic encoders repeats over a segment, or leaves one out

**Found** in a model of two encoders that work a backlog off unevenly.

**Cause.** With no source timestamps, the moment that a segment shows is guessed from when it was ready. See [Which segment a standby takes over with](../take-overs.md).

**Fix.** The encoder says when its frames arrived. One that does not is still matched by the guess, so for those the bug is open, with a test that is expected to fail. See [Each picture knows when it was made](../when-a-picture-was-made.md).

**Test:** `TestATakeOverBetweenErraticEncodersKeepsTheMatchWhole`.
