# feed-10: One picture from the future stopped the rest

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**Showed.** In an FLV file, which is what RTMP carries, one picture was stamped an hour ahead. No later picture came. Two such packets of sound in a row silenced the rest.

**Cause.** ffmpeg drops, or moves, every packet with an earlier time than the last, and puts timestamps right only in a transport stream. A filter sees one stream and nothing ahead, so cannot tell a stray from a real leap.

**Mended.** ffmpeg no longer judges times. It is given a mere count as each packet's time of decoding, which Matroska does not keep, so every packet comes out as it came in, with its own time.
`feed/queue.go` holds a picture until the sound, or the pictures after it, bear that time out. One that is followed by an earlier picture is dropped. Sound was already placed by its time alone, so the filter that kept a packet back is gone.
A jump back is now closed in any feed, and not only in a transport stream.

**Tests.** `TestOnePictureFromTheFutureCostsNoMore`, `TestTwoPacketsOfSoundFromTheFutureCostNoMore`, `TestAnyFewStraysCostOnlyThemselves`, `TestAJumpOfRTMPsClockCostsNothing`, `TestWithoutSoundThePicturesAfterALeapSayIfItIsReal`.

**Cost.** After a real jump, the pictures wait a quarter of a second. A leap that is kept up for longer than that (1.75 s, if the sound goes on as before) is believed, and so is the way back. If it was of under 10 s, it is filled with a still.
Only ffmpeg 5.1 was tried.

**Later.** Pictures waited 2 s for sound that had stopped, which is all that the encoder's backlog holds. When it returned they came in a rush, and a second of them could be dropped. They now wait 1.75 s
(`TestSoundThatReturnsDoesNotOverflowTheBacklog`), so sound that is further behind its pictures than that is lost.
