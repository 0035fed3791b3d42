# screen-11: a tab short of processor time dropped segments that it had in time

**How it showed.** Four Chromiums on full cores dropped 58 segments of 680 as `late`, up to eight in a row, though every base had come. Before the mend to
[screen-1](screen-1.md), such a tab played on behind the timetable.

**Cause.** Dropping is the price of the second promise: a video that falls 60 ms behind is stopped, and needs a seek and a start to go on, which a busy tab
is slow at too. But a model showed a bug as well. The page took a seek to a segment's first picture to need 0.05 s, however often that proved wrong, and
always preferred one. Where every seek took 0.4 s, it failed at each segment for ever. The record does not say how many of the 58 were lost in that way.

**Mended.** The page learns how long such a seek takes, as it does for the others, and cues a later picture when it cannot reach the first.

**Test.** `TestThereIsAPictureThoughEverySeekIsSlow`, in virtual time. The four Chromiums were not run again.

**Cost.** A busy tab still drops segments, and says so. In a model whose seeks take a random 0.4 s, and 2 s more for each second into the segment, the video ran
46% of the time, against 56%. With 0.5 s more it was 63%, against 59%. Seeks that are slower still are under [screen-10](screen-10.md).
