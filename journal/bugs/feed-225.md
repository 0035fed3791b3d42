# feed-225: a packager that began the same film again was taken for a mirror that lags

**Found by** an independent test of the feed's fixes.

**Cause.** Its names and bytes were all known, so up to 30 s of it were skipped. The rule for mirrors was new.

**Mend.** A list that was first seen with only one or two segments, well behind, and then grows, has begun again. One that is first seen with more still looks just like a mirror, and is taken for one.

**Test.** `TestAPackagerThatPlaysTheSameFilmAgainIsFollowed`.
