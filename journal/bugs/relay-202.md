# relay-202: a restarted relay denied archived video

**Found by** an independent test of relays and caches.

**How it showed.** A replay leapt 33 s.

**Cause.** Until the origin had answered, the relay's reach was empty.

**Mend.** See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestARelayThatHasNotHeardFromTheOriginDeniesNothing`.
