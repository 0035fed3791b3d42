# screen-51: a busy page can run on across a skip, over a short segment early (open)

**Found by** an independent tester of the mend to [screen-11](screen-11.md).

**How it showed.** In Chromium, with segments of 250 ms of which every seventh was not video, the site's script was busy for 130 or 200 ms about once a second.
In three runs of 30 s the page was seen to show seven pictures over a segment early, by up to 0.40 s in all. That breaks [V4](../docs/promises.md). The page of 692a4ea, beside it, showed one, at 0.28 s.
These are the least counts, since a busy script hears only of the last picture. With an idle script neither showed any.

**Cause.** A skip leaves no gap in the video, and only a look [stops it short](screen-15.md) of the next segment. If that is already there and the look is late, it runs on, early by the skip and by its margin.
A page that is late for its looks now has a margin. Segments of 0.5 s or more come too late for this on a quick computer, and the model shows none with those.

**Open.** No mend has been tried. The segment after a skip could be kept out of the video until that has stopped, which would leave less time to cue it.

**Test.** `TestAPageThatIsKeptWaitingDoesNotRunOnEarlyAcrossASkip`, in virtual time, is expected to fail.
