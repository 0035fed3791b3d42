# screen-11: a tab short of processor time dropped segments that it had in time

**Found by** the independent check of the promises.

**How it showed.** Four Chromiums on full cores dropped 58 segments of 680 as `late`, up to eight in a row, though every base had come. Before the mend to
[screen-1](screen-1.md), such a tab played on behind the timetable.

**Cause.** Dropping is the price of the second promise: a video that falls 60 ms behind is stopped, and needs a seek and a start to go on, which a busy tab
is slow at too. But a model showed a bug as well. The page took a seek to a segment's first picture to need 0.05 s, however often that proved wrong, and
always preferred one. Where every seek took 0.4 s, it failed at each segment for ever. The record does not say how many of the 58 were lost in that way.

**Mended.** The page learns how long such a seek takes, as it does for the others, and cues a later picture when it cannot reach the first.

Each time that it has to stop with video in hand, it also keeps 0.1 s earlier, up to 0.3 s or a third of a segment, so that the next lost moment needs no stop. That
wears off in two minutes at most. And it asks for segments [soon enough](screen-10.md) to cue a first picture, which is the cheapest.

**Tests.** `TestThereIsAPictureThoughEverySeekIsSlow` and `TestAComputerThatFaltersOftenIsNotStoppedEachTime`, in virtual time. Real, twice for 50 s, with twelve Chromiums on four cores, four of each kind:

| | pictures shown | of them late | segments dropped, of 432 |
| --- | --- | --- | --- |
| 283d2bc | 4,688 | 38 | 100 |
| with screen-10 and [screen-12](screen-12.md) | 5,248 | 15 | 102 |
| and keeping earlier | 6,670 | 5 | 74 |

`TestASkipCostsOnlyItsOwnSegment` wants every segment shown, so it fails on full cores for this reason. On two cores it passed twice alone, and five times beside the simulator, with up to 17 stalls.
With four Chromiums and the simulator there it had 81 to 129, and one run of four had a segment that was not shown, and none that was late.

**Cost.** A busy tab still drops segments, and says so. It plays up to 0.3 s ahead of the others, and has that much less time to fetch.
