# feed-250: passthrough stayed behind after an outage, and lost each burst of a cached list

**Found by** an independent test of what goes on air, and by reading.

**Cause.** It cut a backlog when only part of it had been fetched, and kept the rest for good. It also cut the backlog that would have carried it to a cache's next burst.

**Fix.** It reads while it waits for a segment's time, and keeps as much as the list last grew by at once. So a backlog is cut only when the list is seen to flow again.

**Test.** `TestALiveLadder`.

A short stall can still leave it a segment and 3 s further behind, with no video lost.
