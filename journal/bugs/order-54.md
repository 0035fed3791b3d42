# order-54: A rehearsal that had stopped became a live match

**Found** by an independent test of match days, on real processes.

**Cause.** The first order kept the channel on air while any of its video was still on screens.

**Fix.** It does so only if a segment has come in the last three, or 3 s. That alone ended a channel in a hiccup, so the order first waits up to 4 s more for the feed.

**Test:** `TestARehearsalThatHasStoppedDoesNotBecomeALiveMatch`.
