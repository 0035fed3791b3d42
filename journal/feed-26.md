# feed-26: gaps in a separate playlist of sound cost pictures (open)

**Found by** an independent tester of the mend to [feed-25](feed-25.md). It is older than that.

**How it showed.** A live HLS source with segments of 2 s had its sound in a playlist of its own, and none from 12 to 20 s, or from 28 to 42 s. In three runs of three, 60 to 108 pictures were lost,
and the broadcast fell about 8 s behind. Nothing was logged. With no gaps, none was lost.

**Cause.** That source added no segment of sound during a gap, which HLS does not allow. ffmpeg's reader of playlists takes a packet from each before it gives up the earliest,
so it waits for the sound's list to grow, and reads no picture meanwhile. Their segments expire.

**Test.** `TestAPlaylistsPicturesDoNotWaitForASeparateListOfSound` is expected to fail. With 3 s of sound and 8 s of pictures listed, the pictures stop before the third second.

**Open.** The two lists would have to be read apart, and then only the source's own times could keep them in step. But the list that keeps an address out of `ps` counts each input's times from 0.
So the encoder would have to fetch the segments itself, with their keys, ranges and cookies. That has not been built.
