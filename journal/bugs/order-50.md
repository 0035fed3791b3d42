# order-50: The segment that was being made at `match start` went out

**Found** by reading.

**Cause.** A segment was judged by when it was ready.

**Fix.** It is judged by when it was begun: a segment earlier, and earlier still by as much as its feed had been held up. A feed's very first segment, and one that comes much faster than it lasts, are taken for a recording, so that a film loses nothing.

**Cost.** A match begins up to a segment after the order.

**Then.** Frames that were inside the encoder, or three segments back in its playlist, still went out: 4 to 8 s of them in a real run. The encoder now says when each segment's first frame was made, and in the same run the first frame was from 0.7 s after the start. See [Each picture knows when it was made](../when-a-picture-was-made.md).

**Tests:** `TestAMatchBeginsWithTheFirstSegmentThatWasBegunAfterItsStart`, `TestAMatchBeginsWithWhatReachedTheEncoderAfterItsStart`, `TestALivePlaylistsSegmentsSayWhereInItTheyAre`, `TestABacklogKeepsItsAge`.
