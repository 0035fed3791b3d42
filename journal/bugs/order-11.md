# order-11: An upgrade filled a tight disk, and neither release started

**Found** by an independent test of restores.

**Cause.** It copied all the video before it removed any.

**Fix.** It writes the head, and then converts one segment at a time, at two syncs each.

**Test:** `TestAConversionNeedsRoomForOnlyOneMoreSegment`.
