# screen-1: pictures reached the screen late

**Since then** the last picture has been accepted as a limit. `TestOnlyThePicturesThatWereReadyAreLateAfterAFreeze` checks what does happen.

**Found by** the independent review of f5c650e.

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

**Still open, and no page can close it.** A browser that was stopped draws the picture or two that it had ready before any script runs: one did after five freezes
of six. `TestNotEvenOnePictureIsLateAfterAFreeze` is expected to fail. Holding less in the video is no help, since any picture is late after a long enough freeze. And whatever
decides that a picture may be shown, the freeze can come between that and the screen.

Three gates were tried in their best case, with no video to decode: a page that draws nothing but the time at which it draws, 30 times a second. Chromium was stopped for 0.6 s, 200 times
for each, and Xvfb's screen was read from outside it.

| the picture is drawn | freezes after which one appeared 0.6 s late |
| --- | --- |
| on a canvas, by the page | 10 |
| the same, and the compositor hides it unless the page renews an animation | 10 |
| on a desynchronized canvas, by a worker | 5 |

So a canvas would make it rare, and never more than one picture, but not end it. It was not adopted: every picture would pass through a script, beside a peer that keeps
the page busy, and the browser's own full screen and picture-in-picture would go round it.

The other tests excuse three pictures for each stall that the page measured, and three in all for stalls that it could not see, of under 0.3 s, if the video ran straight on to them.
They excuse no other: none that [it sought](screen-12.md), or had left over from a skip or a pause.
