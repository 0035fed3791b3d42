# feed-200: one stale copy of a playlist made up to 8 s go out again

**Found by** an independent test of the feed.

**Cause.** A list over three segments behind was taken for a restarted packager.

**Mend.** A new list has other bytes, or grows. Any other is ignored. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestEachSegmentComesOnceAndInOrder`.
