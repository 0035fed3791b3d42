# feed-229: up to 30 s of a film that is begun again are skipped if the restart is seen late (open)

**Found by** reading the code. It is the rest of [feed-225](feed-225.md), and 0.3 did not have it.

**Cause.** A list of three or more segments whose names and bytes are all known is taken for a mirror that lags.

**Not fixed.** The rule for mirrors stays, because without it an old copy sends a live match back in time.

**Test.** `TestTheSameFilmIsFollowedThoughItsRestartIsSeenLate`, which is expected to fail.
