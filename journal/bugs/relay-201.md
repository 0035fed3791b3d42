# relay-201: a relay that was frozen ended a match ten segments early

**Found by** an independent test of relays and caches.

**How it showed.** Two relays gave a cache different endings.

**Cause.** Past the match's end time, whatever was listed last was taken for its last segment. Manifests that had waited out the freeze also made the relay seem in touch.

**Mend.** Only the signed last number ends a playlist. The relay fetches what it missed from the archive, which also gives one that restarts in a pause something to list. An independent test of that fix found that a relay which had missed two ends listed both matches as one, so an ended match now begins at its own signed first number. See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAPlaylistEndsIfTheFeedStoppedFirstButNeverEarly`, `TestARelayFetchesTheLastSegmentsThatItMissedBeforeAPause`, `TestAServerThatMissedAnEndDoesNotListTwoMatchesAsOne`.
