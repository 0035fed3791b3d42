# summary-6: Summaries went with the ledger, or passed to another match

**Found** by independent tests of the guide's restore and change of key.

**Cause.** Only the ledger listed the matches, and the folder went by the broadcast's name without its key.

**Fix.** Matches come from the archive's catalogue. The folder is `NAME~KEY`, and a start renames those of release 0.3.

**Tests:** `TestASummaryOutlivesTheLedgerAndDoesNotPassToAnotherKey`, `TestSummariesThatAreFiledByNameAloneOpenBeforeAndAfterAStart`.

**Cost.** Release 0.3 does not find a folder that has been renamed.
