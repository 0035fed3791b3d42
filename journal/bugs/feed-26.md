# feed-26: gaps in a separate playlist of sound cost pictures

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-25](feed-25.md). It is older than that.

**How it showed.** A live HLS source with segments of 2 s had its sound in a playlist of its own, and none from 12 to 20 s, or from 28 to 42 s. In three runs of three, 60 to 108 pictures were lost,
and the broadcast fell about 8 s behind. Nothing was logged. With no gaps, none was lost.

**Cause.** That source added no segment of sound during a gap, which HLS does not allow. ffmpeg's reader of playlists takes a packet from each before it gives up the earliest,
so it waits for the sound's list to grow, and reads no picture meanwhile. Their segments expire.

**Test.** `TestAPlaylistsPicturesDoNotWaitForASeparateListOfSound` is expected to fail. With 3 s of sound and 8 s of pictures listed, the pictures stop before the third second.

**Tried.** ffmpeg's `-m3u8_hold_counters` has it give up on a list after so many readings with nothing new. With 2, that test passes. But ffmpeg then takes up the list again only once the segment that it was waiting for has expired.
Each figure is one real run, over 52 s of a source with segments of 2 s, and five in each list. It is pictures lost, and seconds of sound heard.

| source | as it is | 6 readings | 3 | 2 |
| --- | --- | --- | --- | --- |
| Healthy | 0, 52 | 0, 52 | 0, 52 | 0, 52 |
| The two gaps, which leave 30 s of sound | 100, 30 | 50, 27 | 0, 22 | 0, 22 |
| The sound's list is 8 s late, once | 0, 52 | 0, 52 | 0, 46 | 0, 44 |
| The same, and no segment expires | 0, 52 | 0, 52 | 0, 12 | 0, 12 |
| The pictures' list is 8 s late, once | 0, 52 | 50, 50 | 50, 50 | 50, 50 |

A list of sound that was only 4 s late cost nothing with any. But each setting that helps a source which breaks HLS's rules costs pictures of one that is only late, and the two that cure it may silence that for good. It was not kept.

**Open.** The two lists would have to be read apart, and then only the source's own times could keep them in step. But the list that keeps an address out of `ps` counts each input's times from 0.
So the encoder would have to fetch the segments itself, with their keys, ranges and cookies. That has not been built.
