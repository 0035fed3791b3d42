# feed-24: the reason why an input could not be read was hidden

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-21](feed-21.md), which caused it.

**How it showed.** Of an MP4 file whose data ffmpeg could not reach, the encoder said only "Cannot determine format of input stream", where it used to say "partial file".

**Cause.** Those words outranked any earlier complaint, and ffmpeg ends with them whenever a track has given nothing.

**Mend.** They do so only at the try in which the sound has a pipe of its own.

**Test.** `TestAFilmThatCannotBeReadIsGivenItsRealReason`.
