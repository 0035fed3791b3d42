# order-40: A backup from before the first match airs whatever it is fed

**Found** while mending order-13.

**Cause.** A log in doubt held a live match, but took a missing programme for none.

**Fix.** A channel with no programme is held too. It goes on if an encoder follows on from its receipt, if a viewer or tracker that was there to the last shows no programme, or at `match start`. See [What a log in doubt believes](../a-programme-in-doubt.md).

At first any strange manifest held it, so a replay of an old one could stop a feed that sends no receipts. One that is older than what the log has aired itself now does not.

An origin's own synthetic noise is not held, since it shows nothing. On a slow clock, its numbers can be reused.

**Cost.** An encoder that does not send `Layermesh-Air` is believed about what it has skipped, so one that counts refused segments there can still air a rehearsal. After a restore with a new encoder or a break in the feed, and nobody watching, the operator must give one command.

**Test:** `TestABackupFromBeforeTheProgrammeStaysOffAirWithNoWitness`, `TestARestoredChannelWithNoProgrammeGoesOnAtTheWordOfAViewerOrTheOperator`.
