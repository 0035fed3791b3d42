# archive-24: an earlier broadcast's backlog was never deleted

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** Only the running ledger deleted what the archive had copied.

**Fix:** The origin does so for earlier ledgers too.

**Test:** `TestTheBacklogOfALedgerThatHasStoppedIsSettledToo`.
