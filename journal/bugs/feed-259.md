# feed-259: a film was played again whenever another mirror answered

**Found by** an independent test of the feed.

**Cause.** Another date or `ETag` was taken for another film.

**Fix.** A film is known by its length and eight samples of its bytes, or by all of them if its server gives no ranges. The first fix took only its first 16 kB, and an independent test found two films of one constant rate that both opened with black.

**Test.** `TestAFilmIsKnownByItsBytesAndNotByAMirrorsDate`.

**Cost.** With no ranges, a file of the same length is read through before it is played. If such a file takes a film's place during a break in its download, it is taken for a mirror's copy.
