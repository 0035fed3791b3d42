# order-90: after a lost disk, a blip of the feed kept the channel off air

**Found by** an independent test of the ledger's fixes, on real processes. It was at first called a limit, since an order could have been given during the blip.

**Cause.** An encoder learned that no match was live only when a segment was refused, so one with no video could not tell.

**Fix.** It already asks the origin for its settings every 1.5 s while it has none. That answer now says `off_air`, so `Layermesh-Air: on` covers the whole time, and the origin no longer checks it against the clock.
An encoder that has been frozen for 6 s says `unsure`.

**Test:** `TestAFeedWithNoVideoStillKnowsWhetherItIsOnAir`.
