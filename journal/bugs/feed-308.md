# feed-308: an encrypted stretch kept the broadcast off air for as long as it was listed

**Found by** an independent test of clients.

**How it showed.** Four encrypted seconds ended an EVENT playlist's broadcast for good.

**Cause.** Any key refused the whole list.

**Mend.** A list that is being followed has only those segments refused. They are a hole.

**Test.** `TestStreams`, "encrypted for a while".

**Cost.** A warning for each segment.
