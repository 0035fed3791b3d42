# feed-203: a splice was lost if announced again, or went with an earlier clip

**Found by** an independent test of the feed.

**Cause.** Repeats were known by their bytes, and pictures by their timestamps alone.

**Mend.** Each cue belongs to a stretch of the clock, and one that is cancelled is forgotten. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestEachSpliceGoesOutOnceUnlessItIsCancelled`.
