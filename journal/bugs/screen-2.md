# screen-2: a skip made good segments late

**Found by** the independent review of f5c650e.

**How it showed.** After every third or fourth skip, segments that came on time were shown late or never. In the soak of release 0.1, a tab ran dry 48
times with 3 skips.

**Cause.** Each time that it runs dry, Chromium doubles the sound that it wants in hand before it carries on. Once that is over a segment, it waits for the
next. The page resumed without a seek, which is what resets it.

**Mended.** After any break the video is [cued](screen-1.md) with a seek.

**Tests.** `TestASkipCostsOnlyItsOwnSegment`. `make soak` now fails if a tab runs dry with no skip.

**The soak**, real, for 30 minutes, on four cores shared with other browser tests: nothing grew, and neither tab ran dry. One showed all of its 1,804 segments
with no seek after the first. The other, which served 19 Mbps to 65 children, fell behind and sought 28 times, and 3 of its 1,816 segments were reported as not shown.
Those moments were not traced, so they may be what the 48 were. [screen-8](screen-8.md), found since, is one cause of such seeks.
