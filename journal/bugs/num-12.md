# num-12: a jump in the numbers threw away segments that were not yet due

**Found by** the independent review of f5c650e.

**How it showed.** When an origin came back and passed over numbers, viewers skipped up to a delay of video that they held whole.

**Cause.** A manifest beyond the window moved the window on, since anything a window older was taken to be past due.

**Mend.** Such a manifest waits, to be offered again, while an earlier segment can still be played. A viewer also follows a change of format, which an
origin with a lost disk could make: it had kept the first manifest's window for good.

The numbers that were passed over are not reported as deadlines missed while it was still playing.

**Tests.** `TestAJumpInTheNumbersDoesNotCostSegmentsThatAreHeld`, `TestAViewerFollowsABroadcastWhoseFormatChanges`.

**Cost, and what is left.** The first segments after such a jump have less time to spread: as long as the origin was away, and a segment.
