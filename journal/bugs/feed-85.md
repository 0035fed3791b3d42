# feed-85: a change in the pictures' track lost them

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the clients.

**How it showed.** Two silent recordings were joined in one `.ts` file, with their pictures on different tracks, or in different codecs. The second was not broadcast, and often nothing was said.
And a playlist of MP4 segments had an advert of another size, with a header of its own. That was broadcast garbled.

**Cause.** As [for sound](feed-18.md), ffmpeg keeps the track and the decoder that it began with. It also passes over any MP4 header but the first.

**Mend.** A transport stream on disk is now cut where its pictures change, by the same rule as for its sound. A part that lists no sound gets no pipe for it.

**Test.** `TestAFileKeepsItsPicturesThroughAChangeOfTheirTrack`.

**Open.** The advert: `TestAPlaylistOfMP4SegmentsMayChangeItsHeader` is expected to fail. The encoder does not see a playlist's segments, so it cannot cut them.
If their times go back there, some video is lost too. And the files and films that feed-18 lists are not cut for their pictures either.

**Tried.** Five of ffmpeg's options for its decoder and its reader, among them `-err_detect explode`, `-flags -output_corrupt` and `-fflags +discardcorrupt`. With each, none of the advert's 50 pictures was right.
All 50 are if the source repeats its parameters at each key picture: `TestAPlaylistOfMP4SegmentsMayChangeSizeIfItsKeyPicturesSaySo`. Segments that are transport streams are right too.
