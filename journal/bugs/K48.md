# K48: relays could disagree about where a change of frame rate falls

*Superseded by [hls-from-manifests](../hls-from-manifests.md). The tests named here went with the rules that they tested.*

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** [relay-5](relay-5.md) marks the jump in HLS's times. A relay that missed the first segment at the new rate put the mark a segment later than the others.

**Cause.** A segment's length is found from its pictures, so one who lacks them cannot know it.

**Mend.** A relay no longer guesses to a cache. It lists a gap only once the next segment has the same length as the one before. If it has not, or two in a row are missing, it answers 503, and the cache asks the next.
If all do, one answers as [the last resort](relay-10.md). Times that run on, with no mark, would need the origin to sign them.

**Tests.** `TestAServerThatMissedAChangeOfFrameRateDoesNotContradictAnother`, `TestNoGapMovesTheMarkOfAChangeOfFrameRate`.

**Cost, and limits.** A relay that has just missed a segment lists one fewer for a second. It did so all through a pause, which took the cache's playlist back and forth, so it now answers 503 then
(`TestAServerThatMissedTheLastSegmentBeforeAPauseDoesNotTakeThePlaylistBack`).

**Open.** If every relay missed the change, and not by the same segments, their last resorts can still differ, since none knows what the others hold. `TestServersThatAllMissedAChangeOfFrameRateAgreeAboutIt` is expected to fail.

**Why no rule for the mark can mend it.** Let one relay miss segments 3 and 4, and hold 2 at the old rate and 5 at the new. It sees just the same whether the change came at 4 or at 5, so it lists the same in both cases.
A relay that missed only 3 must put the mark before 5 in the second case, and in the first has no reason to: for all that it knows, the other missed 4 to 9, or nothing. So they agree in every case only if each marks
every place that another might, which is every segment. Listing nothing past the doubt would stop the playlist for 12 s, and beginning it after the doubt would hide the jump from a television that is playing.
What is left is for the times not to jump. The origin would have to sign them, and a relay that was cut off would lack those too, but would have no mark to place.
