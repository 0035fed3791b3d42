# order-29: A new ladder was refused after a quick stop

**Found** by an independent test of the operator's commands.

**Cause.** Whether a match had left the screens went by the last entry.

**Fix.** It goes by the present time.

**Test:** `TestAnOriginThatStopsAsAMatchEndsStartsWithAnotherLadder`.
