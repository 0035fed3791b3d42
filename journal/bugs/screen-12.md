# screen-12: a slow seek showed its picture late

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** With twelve Chromiums on four cores, about half of the late pictures were ones that the page had cued and then given up, 0.1 to 0.5 s late.

**Cause.** A `<video>` that is held still shows the picture that it was seeking, whenever that is ready. The page gave such a seek up, but called it off only if it had another to make.

**Mended.** When it has nothing to cue, it seeks a little beyond all that the video holds, where there is no picture to show. That also empties the decoder before a skip is over.

**Test.** The model in `pace_test.go` counts a picture as shown when its seek ends, so `TestThereIsAPictureThoughEverySeekIsSlow` fails without this. Four tabs with it and four without,
side by side on overloaded cores, showed 12 and 23 late pictures.

**Cost.** `currentTime` is 0.1 s beyond `buffered` during a break, and there is one more `seeking` event.

**It brought in** [screen-14](screen-14.md), which is mended.
