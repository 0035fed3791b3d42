# screen-22: the page could still run on into the segment after a skip

**Found by** a model's independent test of the mend to [screen-15](screen-15.md).

**How it showed.** With segments of 0.2 s, of which two in eleven had no picture, Chromium showed the picture after the gap 0.4 s early, 18 times in a minute. That broke [V4](../../docs/promises.md).
In the model it also befell segments of 1 s, on a computer whose sound is slow to start.

**Cause.** The video was stopped short of a skip only if it already held the segment after it. If that came just as the video had run dry, it was shown before the page next looked.

**Mended.** The same question is asked before a segment is put in, and the video is then parked.

**Test.** `TestNoPictureIsEarlyOrLateWheneverTheSegmentAfterASkipComes`, in virtual time. The model now makes way for each segment as the screen does.
It also sees the end of every seek, where rounding had hidden some.
