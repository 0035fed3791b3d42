# screen-308: going back to live after a rest reported a segment twice

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The new peer began with the segment that the old one had just handed over.

**Fix:** The element keeps the newest number across a rest.

**Test:** `TestAPlayerThatRejoinsAtOnceReportsNoSegmentTwice`.
