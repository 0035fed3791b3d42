# feed-213: if only the sound's clock jumped, the sound was lost

**Found by** reading the code.

**Cause.** After decoding, a jump looks like a gap.

**Mend.** The demuxers of MPEG-TS and RTMP compare it with the pictures that come beside it. Sound in MP4 segments or a playlist of its own is still taken at its word. See [what-the-bytes-mean](../what-the-bytes-mean.md).

**Test.** `TestSoundGoesOnThoughOnlyOneClockJumps`.
`TestSoundInItsOwnPlaylistGoesOnThoughOnlyItsClockJumps` shows what is still open, and is expected to fail.
