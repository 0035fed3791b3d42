# archive-20: a match that was resumed after a lost ledger exported only its second half

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The ledger learned the match from a viewer, without its first segment, and the catalogue took it for another.

**Fix:** Records with one ID and one start are merged. If the archive was lost too, the export names the time since the start as a hole.

**Test:** `TestNoLedgerTakesAMatchFromTheCatalogue` and `TestTimeThatIsMissingAtEitherEndIsAHole`.
