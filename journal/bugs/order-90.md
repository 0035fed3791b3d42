# order-90: after a lost disk, a blip of the feed kept the channel off air

**Found by** an independent test of the ledger's fixes, on real processes. It was at first called a limit, since an order could have been given during the blip.

**Cause.** An encoder learned that no match was live only when a segment was refused, so one with no video could not tell.

**Fix.** It already asks the origin for its settings every 1.5 s while it has none. That answer now says `off_air`, so `Layermesh-Air: on` covers the whole time, and a channel with no programme no longer checks it against the clock.
An encoder that has been frozen for 6 s says `unsure`.

**Undone in part.** At first a match resumed on that word too. An independent test then cut an idle encoder off, ended the match, lost the disk, and aired a later rehearsal.
To the encoder, that is the same silence as a lost disk in mid-match. Every match ends, and its feed usually stops first, so a match whose feed had a break is still held.

**Tests:** `TestAnEncoderThatHasHadNoVideoSinceItsReceiptDoesNotReopenAMatch`, `TestAFeedWithNoVideoStillKnowsWhetherItIsOnAir`.
