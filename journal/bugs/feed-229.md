# feed-229: up to 30 s of a film that was begun again were skipped if the restart was seen late

**Found by** reading the code. It was the rest of [feed-225](feed-225.md), and 0.3 did not have it.

**Cause.** Any list of three or more segments whose names and bytes were known was taken for a mirror that lags.

**Mend.** One that is back at number 0, or is short enough to have been made since the last one stopped, has begun again. A disk has no mirror. See [keeping-the-place](../keeping-the-place.md).

**Test.** `TestTheSameFilmIsFollowedThoughItsRestartIsSeenLate`.
