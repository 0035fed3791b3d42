# order-96: a match that started just after the last had a short delay, and then a false pause

**Found by** an independent test of the core, with no fault.

**Cause.** Its first segment was taken for a late one of the same run, and so lost up to a quarter of the delay. The next jitter then counted as a drop of the feed.

**Fix.** A match's first segment begins a new run unless it is within half a segment of its place.

**Test:** `TestAMatchThatStartsJustAfterTheLastHasTheWholeDelay`.
