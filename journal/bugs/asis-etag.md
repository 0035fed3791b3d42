# asis-etag: with nginx's ETag, a viewer played another's watermark

**Found** by the trials of [the lock](../the-lock.md). It was 27 files of 85.

**Cause.** Any strong ETag was taken to tell variants apart.

**Fix and cost:** [a guest at the CDN](../a-guest-at-the-cdn.md). Streams with tokens and such ETags need `--same-for-all`.

**Tests:** `TestWhatCannotBeSharedIsNamed`, `TestAnyWayOfTellingViewersApartCountsAsAToken`,
`TestAnETagFollowsTheContentOnlyIfItHasItsDigest`.
