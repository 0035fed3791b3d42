# feed-21: late sound was lost for good, and bad sound took the picture with it

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mends to [feed-16](feed-16.md) and [feed-18](feed-18.md), which caused it.

**How it showed.** A UDP feed whose sound began after 6 s was silent for the whole broadcast, where it used to be heard at the second try. One whose sound turned to junk went off air for as long as that lasted,
where it used to go on in silence. And one with an empty sound track still had no picture, if it was joined between key frames.

**Cause.** The second try passed over the sound, however long it lasted. And it was made only if ffmpeg's first complaint was of its full queue, which on a real feed it seldom is.

**Mend.** At the second try the sound has a pipe of its own, so the pictures do not wait for it, and it is heard when it comes. A file is tried again too. The full queue outranks any earlier complaint.

**Tests.** `TestALiveFeedWhoseSoundBeginsLateIsHeard`, `TestAFileWhoseSoundBeginsLateIsPlayed` and `TestAFileWhoseSoundIsUselessIsPlayedToItsEnd`.

**Cost, and limits.** Such a sender is still hung up on once, and twice if its sound turns to junk. If the next caller has no sound track at all, it is hung up on once too.
Windows cannot pass a second pipe, so there the second try has no sound, and says so.
