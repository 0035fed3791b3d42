# relay-221: a relay that was not listed could not find an origin that had no tracker

**Found by** reading the mend for listed relays.

**Cause.** With `own_tracker = false` the signed list gave no member's address, and the origin visits only the relays that it lists. So one in `relay_keys` was not counted, and had no older video.

**Mend.** Such a member now gives its address in the list, with no slot, so no viewer takes it for a tracker. **Cost.** Viewers can read that address. The origin's children have always known where it is.

**Test.** `TestARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn`.
