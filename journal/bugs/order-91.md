# order-91: a request that was held up could air its segment twice after a lost disk

**Found by** the ledger's model, whose check was then loosened to allow it.

**Cause.** The segment's age had gone stale on the way, so it seemed to have been made after the restart.

**Fix.** A feed goes in order. So a log in doubt refuses the first segment that it hears from each, and any before that. One that may have been sent ahead is judged by the encoder's kept time, which a delay does not change. The model's check is strict again.

**Cost.** Up to one more segment is dropped after a restore.

**Test:** `TestTheFirstRequestAfterALostDiskIsNotAiredAgainIfItWasHeldUp`.
