# screen-51: a busy page ran on across a skip, over a short segment early

**Found by** a model's independent test of the mend to [screen-11](screen-11.md).

**How it showed.** In Chromium, with segments of 250 ms of which every seventh was not video, the site's script was busy for 130 or 200 ms about once a second.
In three runs of 30 s the page was seen to show seven pictures over a segment early, by up to 0.40 s in all. That breaks [V4](../../docs/promises.md). The page of 692a4ea, beside it, showed one, at 0.28 s.
These are the least counts, since a busy script hears only of the last picture.

**Cause.** A skip leaves no gap in the video, and only a look [stopped it short](screen-15.md) of the next segment. If that was already there and the look was late, it ran on, early by the skip and by its margin.
A page that is late for its looks has a margin. Segments of 0.5 s or more come too late for this on a quick computer.

**Mend.** The segment after a skip is kept out of the video until that is done with the last, and has been stopped. So a video that nobody looks at runs dry, as it does with longer segments.

**Tests.** `TestAPageThatIsKeptWaitingDoesNotRunOnEarlyAcrossASkip` and `TestTheSegmentAfterASkipIsKeptOutOfTheVideoUntilTheLastIsOver`, in virtual time. In Chromium, side by side for 40 s, with such segments:

| the script is busy | pictures, before and after | of them over a segment early |
| --- | --- | --- |
| never | 1,054 and 931 | 1 and 0 |
| for 130 ms, about once a second | 836 and 882 | none |
| for 200 ms, as often | 811 and 752 | none |
| for 100 ms as often, and for 200 ms just at each skip | 872 and 903 | 4 and 0 |

**Cost.** With such short segments, a skip can cost a few more of the pictures beside it: about five, in the first row. No more segments were dropped.
