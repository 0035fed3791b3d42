# test-20: The test of random kills failed on a busy machine

**Found** by CI, which refused cf260e37: "only 4 origins lived to announce anything".

**Cause.** The test was wrong. It killed each origin 0 to 300 ms after it began to serve, and then required that five of 40 had announced a segment.
But an origin's time to its first announcement goes by the CPU that it gets. Under the race detector on three cores, its median from the start of the process was 296 ms
when they were idle, and 835 ms beside twelve busy loops. A first guess was the feed's retry of 100 ms, which is only a small part of that.

**Fix.** The 40 kills stay as they were. Ten more follow, each of which waits for its origin to announce something new, and fails if that takes as long as the delay.
So ten origins must resume where five had to, and none needs luck.

**Test:** `TestOriginKilledAtRandomHasNoGapReuseOrLoss`. It takes about 4 s longer.
