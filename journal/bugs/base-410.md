# base-410: the score took a viewer that skipped for one that was queued

**Found by** an independent review of the tests.

**How it showed.** A viewer that skips too much is told `queued`, with the reason `not_receiving` or `slow_uplink`. The record kept only the state, and under a cover of 1.40 the score excused it.

**Fix.** The record marks a wait that is not for lack of room. Once a viewer has had a picture, only `no_room` excuses a segment. What viewers are told is unchanged, since the reason already says which it is.

**Test.** `TestInATightMeshOnlyAWatcherWhoIsRefusedAPlaceIsExcused`.
