# order-82: a standalone tracker never gave the list of servers back

**Found by** an independent test of the ledger's mends. After a lost disk, a retired relay was listed again.

**Cause.** The origin reads the list from each server's news, and a tracker's had none.

**Fix.** It has. **Test.** `TestATrackerShowsTheSignedListToAnOriginThatHasLostIt`.
