# lim-19: five hours with no tracker end the picture

**Found by** a review of the limits.

**Cause.** Drift widens a viewer's bounds on the time, and manifests [cannot narrow the later one](../one-clock.md#limits).

**Open.** No fix was tried. Parents would have to carry the viewer's nonce to a tracker, and a signed answer back.

**Test.** `TestAViewerThatReachesNoTrackerForADayKeepsItsPicture` is expected to fail.
