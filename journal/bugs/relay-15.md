# relay-15: a television lost the last segments before a jump in the numbers

**How it showed.** On real processes, the numbers jumped after a lost disk ([num-9](num-9.md)). Televisions lost the last one or two segments before the jump, though their relay was well. That broke R6 of [the promises](../../docs/promises.md).

**Cause.** A relay listed and kept segments by count, and each number that is passed over counts as one. The skips of a jump come in a burst, while a television is still a few segments behind the end.
A short jump pushed the last real ones out of the few at the end that a television asks for. After a long one they could not be fetched at all.
The burst could also fill the queue of what waits to be packaged, so that the first segment after the jump was dropped.

**Mend.** Each number has a turn to be listed. Gaps come no faster than segments are made, until the last real segment has been listed for half of its usual time. What had to wait then follows at twice the pace.
Segments are kept for their 36 s, however many numbers come meanwhile. A skip never takes the second half of that queue.

**Tests.** `TestTheLastSegmentsBeforeAJumpInTheNumbersCanStillBeFetched`, `TestATelevisionLosesNothingOnEitherSideOfAJumpInTheNumbers`, `TestABurstOfSkipsDoesNotCostTelevisionsTheNextSegment`.

**Cost.** If no pause comes with the jump, the first segment after it is listed up to 5.5 s late, and the playlist has caught up 12 s after the jump.

**Found by** the check of the promises. The dropped segment was found by the author of the mend, by reading.
