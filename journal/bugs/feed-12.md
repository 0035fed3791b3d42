# feed-12: Captions came before their pictures

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the project's own tests, on a busy machine.

**How it showed.** `TestCaptionsAreInEveryLayer` failed on a busy machine, in 4 runs of 8: a caption had begun in the segment before its own, so whoever lacked that one lost the line.
The mend of [feed-10](feed-10.md) caused it. Before that, the test passed 24 times of 24.

**Cause.** Captions come on a track of their own, and were given to whichever picture had come last. That held only while ffmpeg sorted its packets by time, which it no longer does.
Pictures are held up by the deinterlacer, and by the threads of ffmpeg's raw encoder, which keep back more of them on a busy machine. So captions were early by one frame, or by several.
The pacer also gave captions to the next frame that it made, whichever picture that showed, and so put those of a feed's first ten pictures all in the first.

**Mended.** `feed/queue.go` gives captions to the picture of their time, and they stay with it through the pacer. Those of a picture that is dropped go with the next frame. The raw encoder has one thread.

**Tests.** `TestCaptionsStayWithTheirPictures`, `TestCaptionsFindTheirPicturesInWhateverOrderTheyCome`.

**Limits.** The captions' times must rise, so after a jump back or a stray picture they are ahead. Once that is by over a quarter of a second, captions go with the next picture to come, which with ffmpeg 5.1 is their own.
Until then they may be late by up to that much. The rounding of times can move them by a frame. No other ffmpeg was tried.
