# archive-2: the ledger forgot segments that the archive had not copied

**Found by:** an independent test of real processes. With a flush of 150 ms, 73 of 388 acknowledged segments were lost, and the dashboard stayed green.

**Cause:** The archive synced one segment at a time and then rested, so it fell ever further behind. The ledger deleted by count alone.

**Fix:** The ledger keeps a segment until the archive has it. The archive syncs in batches, and reports its backlog. It also empties the ledgers of earlier broadcasts, and an export reads them. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestTheLedgerKeepsASegmentUntilTheArchiveHasIt`.
