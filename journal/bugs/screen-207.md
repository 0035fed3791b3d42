# screen-207: a base was fetched twice as the peer took over from the quick start

**Found by** one run of the browser tests on a busy machine. It did not repeat, so the cause is from reading.

**Cause.** The page waited 0.2 s by the clock for what was on its way, and could begin another request meanwhile, for which it did not wait.

**Mend.** It stops asking ahead, and waits for up to a second of its own running. A server that hangs just then delays the peer by that second.

**Test.** `TestThePeerCarriesOnFromThePreludeWithNothingRepeatedOrLost`, which showed it only that once.
