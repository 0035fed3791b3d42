# feed-238: the last second before a playlist stopped was kept, and opened the next match

**Found by** an independent test of what goes on air.

**Cause.** The last frames wait for those that follow: for 30 s in the encoder, and for ever in passthrough.

**Mend.** They go out once the source has been dry for two segments and a few seconds. Dating the segment by its first frame was set aside, since a stall in a match would then have lost it.

**Test.** `TestALivePlaylistThatStallsIsPlayedOutAndResumesFromThePresent`, `TestALadderThatStallsIsPlayedOut`.
