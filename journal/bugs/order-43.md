# order-43: Two passthrough encoders with one source address but different clocks lose or repeat video

**Found** by an independent test of take-overs. It is open for clocks that are up to 5 s apart.

**Cause.** Sources of one name are taken to share a clock. See [Which segment a standby takes over with](../take-overs.md).

**Test:** `TestATakeOverBetweenClocksAFewSecondsApartKeepsTheMatchWhole`, which is expected to fail. `TestTimestampsThatAreFarApartAreNotTakenForOneClock` covers clocks that are further apart.
