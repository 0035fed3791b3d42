# order-55: A former encoder's receipt cut a recorded match short

**Found** by an independent test of match days, on real processes.

**Cause.** A blank log ended the match at the first receipt that it was shown, and the archive prefers the earlier of two ends.

**Fix.** A later receipt of the match extends it. An end that is guessed is marked, so the archive keeps the true one. To give it the time of the guess was tried, and made a summary invent an outage.

**Test:** `TestAFormerEncodersReceiptDoesNotCutAMatchShort`.
