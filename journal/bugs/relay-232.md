# relay-232: older video was denied after a pause, or by a member that had been away

**Found by** an independent test of the ledger, which saw a replay leave out the segments before a pause.

**Cause.** Both came from the end of the reach. The last number that was due was counted back from the newest, as if there had been no pause, so it went back by a delay when the feed returned.
And a member that had just caught up with the log still went by its old list of who had what.

**Mend.** The manifests that are in flight say which is next to fall due. A member denies nothing while the broadcast has got further than any segment that it knows to be kept.

**Test.** `TestNeitherAReturningFeedNorAStaleInventoryDeniesOlderVideo`.
