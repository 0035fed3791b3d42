# feed-218: a standby on a live playlist repeated or dropped seconds

**Found by** reading the code.

**Cause.** Two encoders join a playlist seconds apart, and the origin matched them by when they handed over.

**Mend.** Each segment of a live playlist now carries the playlist's own time, encoded or passed through.

**Test.** `TestALivePlaylistsSegmentsSayWhereInItTheyAre`.
