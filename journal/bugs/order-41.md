# order-41: After a restore between matches, waiting viewers have the reason `no_signal`

**Found** while checking order-13.

**Cause.** A notice names the newest segment, so a log in doubt signed none.

**Fix.** Between matches it signs them once whatever it has missed is overdue, unless a witness has told of a later segment. With no witness, the notice may name a segment that is older than the true last.

**Test:** `TestARestoredOriginPromisesAPauseBetweenMatches`.
