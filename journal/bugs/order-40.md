# order-40: A backup from before the first match airs whatever it is fed

**Found** while mending order-13.

**Cause.** A log in doubt held a live match, but took a missing programme for none.

**Fix.** A channel with no programme is held too. It goes on if an encoder follows on from its receipt, if a viewer or tracker that was there to the last shows no programme, or at `match start`. See [What a log in doubt believes](../a-programme-in-doubt.md).

At first any strange manifest held it, so a replay of an old one could stop a feed that sends no receipts. One that is older than what the log has aired itself now does not.

An origin's own synthetic noise is not held, since it shows nothing. On a slow clock, its numbers can be reused.

**Then.** An encoder that sends no `Layermesh-Air` was believed about what it had skipped, so one that counted refused segments there could still air a rehearsal.
To hold every such encoder would have held that of 0.3 too. So the origin now tries it: it refuses one segment as off air, and believes the encoder only if the next does not count that.

**Cost.** After a restore with nobody watching, the operator must give one command if the encoder is new, or counts refusals.

**Test:** `TestAnEncoderThatSaysOnlyWhatItSkippedIsAWitnessUnlessItCountsRefusals`, `TestABackupFromBeforeTheProgrammeStaysOffAirWithNoWitness`, `TestARestoredChannelWithNoProgrammeGoesOnAtTheWordOfAViewerOrTheOperator`.
