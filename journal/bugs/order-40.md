# order-40: A backup from before the first match airs whatever it is fed

**Found** while mending order-13. It is open.

**Cause.** With no receipt and no viewer, nothing shows that there was a programme. See [What a log in doubt believes](../a-programme-in-doubt.md).

**Test:** `TestABackupFromBeforeTheProgrammeStaysOffAirWithNoWitness`, which is expected to fail.
