# feed-210: a plain AES-128 key beside another format was refused as DRM

**Found by** an independent test of the feed.

**Cause.** Each tag was judged alone.

**Mend.** A segment is refused only if none of its keys is plain.

**Test.** `TestRangesAndKeysWorkOnDiskAndOnTheWeb`.
