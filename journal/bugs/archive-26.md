# archive-26: a change of key silently stranded video that was waiting in the ledger

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The ledger keeps no signatures, and makes them again with the key.

**Fix:** Only in part. `archive_failing` reports such video, and an export with the earlier key reads it. It is still not archived by itself. That needs a signature in each record, before it is committed, or a second write for each segment.

**Test:** `TestVideoThatALedgerCannotGiveIsReported`, and for what is open, `TestVideoThatWaitsInTheLedgerOutlivesItsKey`.
