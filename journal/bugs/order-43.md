# order-43: Two passthrough encoders with one source address but different clocks lose or repeat video

**Found** by an independent test of take-overs.

**Cause.** Sources were named by their address, and taken to share a clock. See [Which segment a standby takes over with](../take-overs.md).

**Fix.** A clock is named by the source's bytes. See [Each picture knows when it was made](../when-a-picture-was-made.md).

**Tests:** `TestOnlyFollowersOfTheSameBytesShareAClock`, `TestATakeOverKeepsTheMatchWholeWhateverTheClocksAndTheLag`.
