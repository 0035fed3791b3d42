# feed-259: a film was played again whenever another mirror answered

**Found by** an independent test of the feed.

**Cause.** Another date or `ETag` was taken for another film.

**Fix.** A film is known by its length and its first 16 kB.

**Test.** `TestAFilmIsNotPlayedAgainForAMirrorsDate`.

**Cost.** A new film that has both the same is taken for the old one.
