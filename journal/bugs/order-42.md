# order-42: A take-over between erratic encoders repeats over a segment, or leaves one out

**Found** in a model of two encoders that work a backlog off unevenly.

**Cause.** With no source timestamps, the moment that a segment shows is guessed from when it was ready. See [Which segment a standby takes over with](../take-overs.md).

**Fix.** The encoder says when its frames arrived. One that does not is matched by a guess, which now [errs towards a repeat](../take-overs.md#encoders-that-give-no-dates). See [Each picture knows when it was made](../when-a-picture-was-made.md).

**Test:** `TestATakeOverBetweenErraticEncodersKeepsTheMatchWhole`.
