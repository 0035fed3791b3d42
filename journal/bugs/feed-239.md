# feed-239: after an outage of a live playlist, the broadcast stayed that far behind for good

**Found by** an independent test of what goes on air.

**Cause.** The follower kept its place, and the frames were paced in real time. So a match began with 22 s from before its start, and lost its last 22 s.

**Mend.** After a stall, a backlog of over 10 s and six segments is left out, with a warning, as passthrough does. The cost is that a long outage within a match now loses video that used to go out late.

**Test.** `TestALivePlaylistThatStallsIsPlayedOutAndResumesFromThePresent`.
