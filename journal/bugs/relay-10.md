# relay-10: through a proxy, a segment that every relay missed was listed, and could not be fetched

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** By reading. Behind a proxy, a player met a 404 where RFC 8216, 6.2.2 promises a segment or a mark.

**Cause.** [relay-2](relay-2.md) stopped marking gaps for a proxy, since one relay's mark contradicts another's playlist. A relay does not know what the others hold.

**Mend.** Only the cache knows that all have failed, so it says so, and the relay then redirects to black pictures and silence with that segment's times. The relay writes those itself (`media/blank.go`).
Its 404 carries `X-Accel-Redirect`, which nginx obeys only when it has no other to try, so that needs no new setting. Any other cache sends `Layermesh-Last-Resort`. The redirection is never cached.
Listing only what is held was rejected: one missed segment would stop a playlist for 12 s.

**Tests.** `TestASegmentThatEveryServerMissedCanBeFetchedThroughAProxy`, `TestABlankIsBlackAndIsNotCachedInPlaceOfTheVideo`. With real nginx before a lone relay that lost the mesh for 10 s, hls.js met no error and did not stall.

**Cost, and limits.** The blank is unsigned, but HLS is outside the first promise, and it stands only for a skip. A crowd showed more faults: [relay-12](relay-12.md).
A CDN that is not set up as [the guide](../../docs/operators/relays.md#televisions) says still passes the 404 on. No television has been tried.
