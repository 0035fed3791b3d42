# feed-204: a cancelled splice was sent

**Found by** an independent test of the feed.

**Cause.** Only a `splice_insert` whose ID was not 0 could be cancelled.

**Mend.** Segmentation descriptors are read too. A message that announces other events as well loses only that descriptor, and gets a new checksum.

**Test.** `TestEachSpliceGoesOutOnceUnlessItIsCancelled`.
