# feed-231: live DASH dropped out without a timeline, and repeated WebM after a break

**Found by** a review of the documented limits.

**Cause.** ffmpeg kept the place. It guessed the newest number, and each new ffmpeg guessed again.

**Mend.** The manifest is read as a list for each track, which the follower of HLS follows. See [keeping-the-place](../keeping-the-place.md).

**Test.** `TestLiveDASHWithNoTimelineIsWholeThroughAnOutage`, `TestEachSegmentOfDASHComesOnceAndInOrder`.
