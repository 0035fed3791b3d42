# relay-200: a relay that was cut off between matches ended the next one

**Found by** an independent test of relays and caches.

**How it showed.** Behind nginx, half of the playlists in the second match were the first one's, with `EXT-X-ENDLIST`.

**Cause.** An ended playlist was never doubted.

**Mend.** It lapses once the relay has been out of touch for as long as a new match takes to be listed, or has signed word of a later segment. See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAServerThatMayHaveMissedTheNextMatchDoesNotEndIt`.
