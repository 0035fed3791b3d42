# archive-26: a change of key silently stranded video that was waiting in the ledger

**Found by:** an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause:** The ledger keeps no signatures, and makes them again with the key.

**Fix:** While the archive is failing, and at a stop, the manifests of the waiting video are saved beside it. If the origin is killed, and is next started with another key, its last seconds may have none. `archive_failing` reports those, and an export with the earlier key reads them.

**Test:** `TestVideoThatWaitsInTheLedgerOutlivesItsKey` and `TestVideoThatALedgerCannotGiveIsReported`.
