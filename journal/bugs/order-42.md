# order-42: A take-over between erratic encoders repeats over a segment, or leaves one out

**Found** in a model of two encoders that work a backlog off unevenly. It is open.

**Cause.** With no source timestamps, the moment that a segment shows is guessed from when it was ready. See [Which segment a standby takes over with](../take-overs.md).

**Test:** `TestATakeOverBetweenErraticEncodersKeepsTheMatchWhole`, which is expected to fail.
