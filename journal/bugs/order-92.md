# order-92: a single origin that woke from a freeze refused video that was not yet due

**Found by** the audit, once its check of `410` was strict again.

**Cause.** It took its own silence for the feed's, and promised a pause before the encoder's repeat could arrive.

**Fix.** It waits for a backlog after a freeze, as it does after a start.

**Test:** `TestAnOriginThatWakesTakesItsBacklogBeforeItPromisesAPause`.
