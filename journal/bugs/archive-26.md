# archive-26: a change of key silently stranded video that was waiting in the ledger

**Found** by an independent test of [the redesigned archive](../the-archive-loses-nothing.md).

**Cause.** The ledger kept no signatures, and made them again with the key.

**Fix.** Each video is saved with its manifest, in the same step. The first fix saved manifests once a second while the archive was failing, and so missed the last before a kill.

**Cost.** One more hash of each segment, and one more small file, which is synced together with the rest. The disk may hold the manifest of an entry that is never committed. Nothing reads that.

**Test:** `TestTheLastWaitingVideoOutlivesAKillAndItsKey`, `TestVideoThatWaitsInTheLedgerOutlivesItsKey`.
