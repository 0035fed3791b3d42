# relay-2: relays contradicted each other's playlists

*Superseded by [hls-from-manifests](../hls-from-manifests.md). The tests named here went with the rules that they tested.*

**Found by** the independent review of f5c650e.

**How it showed.** One relay's outage of 10 s was fatal to hls.js behind nginx, though the other relay missed nothing.

**Cause.** A segment's name held its manifest's digest, so a relay that missed the manifest listed another name. One with no stream still answered 200.

**Mend.** The name now follows from the number, through a MAC under the HLS secret if there are tickets. No gap is marked for a proxy: a relay answers 404, and the cache asks the next. A relay with nothing to play answers 503.
So does one that is out of touch and whose playlist has stood for a segment and a half, but only to a proxy, and it no longer waits for the next segment. We first let it answer for 12 s, and hls.js stalled and went back 4 s.

**Tests.** `TestAServerThatSkippedDoesNotContradictOneThatDidNot`, and the rest of `hls/cache_test.go`.

**One address, two contents.** A name by number had two if an origin used the number twice ([num-5](num-5.md), [num-14](num-14.md)). A relay cannot list by content what it has missed, so the listed name
now redirects to one that follows from the bytes (`TestAnAddressHasOneContentEvenIfANumberIsUsedTwice`).

**Cost.** Each segment takes a player one more round trip, and is cached for a minute and not a year. A player of a lone relay meets 503 after 12 s of gaps. Behind a proxy a gap is a blank: see [relay-10](relay-10.md).
With tickets, playlists are not cached, so behind a CDN an origin and trackers that are all down for over 10 s draw 503, and a player may give up.
