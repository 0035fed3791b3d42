# order-58: The next broadcast of a channel with a programme aired by itself

**Found** by an independent test of what is served.

**Cause.** A new log has no programme.

**Fix.** The data folder notes that there was one, and the new log then waits for an order. `match start` with no title goes back to having none.

**Test:** `TestTheNextBroadcastOfAChannelWithAProgrammeBeginsOffAir`.
