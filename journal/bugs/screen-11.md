# screen-11: a tab short of processor time dropped segments that it had in time

**Since then** the case that is called open below has been [mended](../one-sentence.md#pictures-on-time). Dropping segments on full cores is a limit.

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

**A second attempt** traced every seek, start and stop on full cores. Opening the video took 0.6 s, and began only when the first segment came, 0.4 s before it was due. The margin grew only by the stops that it was to prevent.
The video lost up to 0.3 s at a time, and at 3% took ten seconds to regain that. So:

- The video is opened on joining, and the first segment is asked for 0.8 s ahead.
- The margin also grows whenever the page is itself 60 ms late for a look. It may be 0.5 s or half a segment, but no more than segments leave room for.
- Lost margin is regained at 15%. A video that is nearly late is looked at four times as often, so that it is stopped sooner.

Real, with eight Chromiums and fourteen busy loops on four cores, half of the tabs with every fourth segment skipped. Each group ran side by side:

| | pictures shown | of them over 0.1 s late | segments dropped as `late` |
| --- | --- | --- | --- |
| 692a4ea, twelve tabs | 4,983 | 5 | 52 |
| opened beforehand, and keeping earlier when kept waiting | 5,885 | 3 | 16 |
| and the larger margin, regained sooner | 6,059 | 1 | 8 |
| 692a4ea, eight tabs | 3,033 | 1 | 39 |
| as it is now | 3,625 | 0 | 15 |

The late pictures were not traced; see [screen-1](screen-1.md). Adding the whole margin to the lead brought segments over a second early, so beyond 0.8 s only 0.3 s of it counts.

Its tests are `TestTheFirstSegmentComesSoonerAndFindsTheVideoOpen` and, in virtual time, `TestAPageThatIsKeptWaitingKeepsEarlierBeforeItsVideoFirstFalters`,
`TestABusyComputerIsNotStoppedByLongOrFrequentLostMoments` and `TestABusyComputerKeepsNoEarlierThanItsSegmentsAllow`.

**Still open.** On full cores the first segment is often lost yet: the video takes 0.6 s to accept it, and 0.4 s to seek. And a stall during a start is taken for slow sound, so the next cue is given up sooner than it need be.
In the model, a video that loses 0.45 s every 8 s, while its page is never late, runs 91 to 95% of the time, against 82 to 87% before.
`TestAComputerThatLosesNearlyHalfASecondWithoutWarningLearnsNotToStop` is expected to fail. The larger margin also made [screen-51](screen-51.md) worse, until that was mended.

**Cost.** A busy tab still drops segments, and says so. It plays up to 0.5 s ahead of the others, for up to 200 s after, and has about 0.4 s less to fetch. Its sound may run 15% fast for a few seconds. Every newcomer has 0.4 s less to fetch its first segment.
