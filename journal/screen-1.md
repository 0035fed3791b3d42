# screen-1: pictures reached the screen late

**How it showed.** Every picture was presented 0.23 s after it was due, 1 s after it following a pause, and up to 15 s after it when the computer woke.

**Cause.** The page was never told when a segment was due. It kept a cushion of 0.4 s behind the newest, though the peer hands one over only 0.25 s ahead.
It caught up only when over a second behind, and only as a segment came.

**Mended.** The peer hands the page each segment 0.4 s ahead or more (`Config.Lead`), with the time that is surely left (`Play.Left`). `pace.js` compares the video
with that 25 times a second, and aims to be 30 ms early. A small error is mended by playing 3% faster or slower. At 60 ms late the video is held, cued to a
picture that is not yet due, and let go in time for it, allowing for how long this computer takes to seek and to start its sound. A start, a skip, a pause
and sleep are all that one case.

**Tests.** `TestAnUndisturbedScreenShowsPicturesWhenTheyAreDue`, `TestPlayReturnsToLive`, `TestNothingIsShownLateAfterTheComputerHasSlept` and
`TestAPageWhoseClockIsSteppedKeepsToTheTimetable`. Each holds every picture that Chromium presents to the origin's due times. The median is about 30 ms
early.

**Cost.** A browser has 0.15 s less in which to fetch a segment. One that falls behind now jumps, where it used to stay behind. Only Chromium and, once,
Firefox 153 have been measured, with no real sound card. See [screen-10](screen-10.md) for slow sound, and [screen-11](screen-11.md) for a busy tab.

**Still open.** A browser that was stopped draws the picture or two that it had ready before any script runs: one did after five freezes of six.
After a skip, a busy Chromium may also draw one leftover picture before the seek takes hold. Only drawing every picture from a script could prevent that,
at the cost of picture-in-picture and the browser's captions, and it was not tried. `TestNotEvenOnePictureIsLateAfterAFreeze` is expected to fail. The other tests
excuse three pictures for each stall that the page measured, and three more.
