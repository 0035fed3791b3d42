# screen-301: an order to a frozen origin had no answer, and later ones were dropped

**Found by:** a reading of the code, confirmed by a test in Chromium.

**Cause:** One flag stood for any order on its way, and the request had no time limit.

**Fix:** Each order has its own line for an answer, expires after 10 s and is given up after 15 s. Only a repeat of one that is on its way is dropped.

**Test:** `TestEachOrderToAFrozenOriginGetsAnAnswer`.
