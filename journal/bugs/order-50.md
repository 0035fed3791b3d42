# order-50: The segment that was being made at `match start` went out

**Found** by reading.

**Cause.** A segment was judged by when it was ready.

**Fix.** It is judged by when it was begun: a segment earlier, and earlier still by as much as its feed had been held up. A feed's very first segment, and one that comes much faster than it lasts, are taken for a recording, so that a film loses nothing.

**Cost.** A match begins up to a segment after the order.

**Left.** The origin cannot see how long a picture took to pass through the camera and the encoder. An encoder that is started less than a segment before the order is taken for a recording too.

**Test:** `TestAMatchBeginsWithTheFirstSegmentThatWasBegunAfterItsStart`.
