# relay-10: through a proxy, a segment that every relay missed is listed, and cannot be fetched

**Open.** It was found by reading. It breaks R6, by which every listed segment can be fetched, and RFC 8216, 6.2.2. A player that asks a relay directly is told of the gap, and a cache with one relay that has the segment gets it there.
What is left is a proxy before a lone relay, or a segment that all missed, as after an outage of the origin. The video is lost either way, but the player meets a 404 where it would have met a mark. hls.js passes over that; no television was tried.

**Cause.** [relay-2](relay-2.md) stopped marking gaps for a proxy, since one relay's mark contradicts another's playlist, which is fatal to a player. A relay does not know what the others hold.

**Tried.** Nothing. The operator would have to say that a relay is alone, or relays would have to agree on their gaps.

**Test.** `TestASegmentThatEveryServerMissedIsNotOfferedThroughAProxy`, which is expected to fail.
