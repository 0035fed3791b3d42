# feed-31: coded pictures were played as sound

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the author of the mend to [feed-30](feed-30.md). It came with the mend to [feed-21](feed-21.md).

**How it showed.** If a feed was called again for its empty sound track, and by then had none at all, its frames had noise.

**Cause.** With nothing mapped to the second pipe, ffmpeg chose the pictures for it, and whatever comes there is taken for sound.

**Mend.** That pipe takes no pictures or subtitles.

**Test.** `TestPicturesAreNotPlayedAsSound`.

**Cost.** Such a sender is hung up on once more, as feed-21 already said.
