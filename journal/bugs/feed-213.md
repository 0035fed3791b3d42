# feed-213: if only the sound's clock jumped, the sound was lost

**Found by** reading the code.

**Cause.** After decoding, a jump looks like a gap.

**Mend.** The demuxers of MPEG-TS and RTMP compare it with [the pictures that come beside it](../what-the-bytes-mean.md). Sound in MP4 segments or a playlist of its own is compared with the stretches of the pictures' clock. See [keeping-the-place](../keeping-the-place.md).

**Test.** `TestSoundGoesOnThoughOnlyOneClockJumps`, `TestSoundInItsOwnPlaylistGoesOnThoughOnlyItsClockJumps`, `TestSoundInMP4SegmentsStaysInStepWhicheverClockJumps`.
