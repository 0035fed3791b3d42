# lim-16: a large audience is dark after the origin has guessed the time

**Found by** a review of the limits.

**Cause.** Only a tracker's answer bounds a new clock from above, and a tracker answers about 1,200 viewers a second.

**Open.** No fix was tried. After a reboot, the origin knows its step only to within the length of the outage, so signing that would not do. Parents could pass on their own bounds, at a round trip of doubt for each hop, but dishonest ones could then make a viewer play late.

**Test.** `TestAViewerThatWaitsForACrowdedTrackerKeepsItsPictureOnAGuessedClock` is expected to fail.
