# feed-255: passthrough never read its master playlist again

**Found by** an independent test of the feed.

**Cause.** It kept each list's first address, which a server with sessions forgets when it restarts.

**Fix.** When a list is refused, the follower looks it up again.

**Test.** `TestALiveLadder`.
