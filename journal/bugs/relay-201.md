# relay-201: a relay that was frozen ended a match ten segments early

**Found by** an independent test of relays and caches.

**How it showed.** Two relays gave a cache different endings.

**Cause.** Past the match's end time, whatever was listed last was taken for its last segment. Manifests that had waited out the freeze also made the relay seem in touch.

**Mend.** Only the signed last number ends a playlist. The relay fetches what it missed from the archive, which also gives one that restarts in a pause something to list. See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAPlaylistEndsIfTheFeedStoppedFirstButNeverEarly`, `TestARelayFetchesTheLastSegmentsThatItMissedBeforeAPause`.
