# relay-221: a relay that is not listed cannot find an origin that has no tracker

**Found by** reading the mend for listed relays. It is open, and no fix has been tried.

**Cause.** With `own_tracker = false` the signed list names no member, and the origin visits only the relays that it lists. So one in `relay_keys` is not counted, and has no older video.

**To try.** Pass a signed invitation through the trackers. **Test.** `TestARelayThatIsNotListedFindsAnOriginWithNoTrackerOfItsOwn`, which is expected to fail.
