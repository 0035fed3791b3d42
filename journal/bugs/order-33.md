# order-33: A match that was recovered from a viewer lost its first half

**Found** by an independent test of the archive, after order-13 was mended.

**Cause.** The programme was signed at the start, before the match had a first segment.

**Fix.** It is signed again with that segment, which costs each viewer one more bulletin a match.

**Test:** `TestViewersAreToldWhereTheLiveMatchBegan`.
