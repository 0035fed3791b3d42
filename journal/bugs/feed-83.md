# feed-83: one damaged segment had the rest of a finished playlist broadcast twice

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the author of the mend to [feed-81](feed-81.md), testing beside it. It is older than that.

**How it showed.** The fourth of eight segments was cut short, once. The playlist was played to its end, and then again from that segment.

**Cause.** ffmpeg had complained, so the playlist was opened again, in case it had ended early. This time it had the pictures that were missed. Those were [not in the record](feed-13.md), so they passed for new, and so did all after them.

**Mend.** A finished playlist counts the same times in each run. If its text is the same, frames that are not in the record are passed over too, as far as the time of the last that was broadcast.

**Tests.** `TestAFinishedPlaylistIsNotRepeatedFromASegmentThatWasCutShort`, and `TestAFinishedPlaylistThatIsReplacedIsPlayedFromItsStart`.

**Limits.** The encoder must have been able to read the list in both runs. Times count from the first segment that is fetched, so [those of a run that misses that one are not used](feed-86.md).
