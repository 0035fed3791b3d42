# screen-15: a still picture could be shown over a segment early

**Since then** picture-in-picture has been accepted as [a limit](../one-sentence.md#pictures-on-time). `TestAStillInPictureInPictureIsEarlyByLittleMoreThanSeekingAndStartingTake` checks what does happen.

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** At a start, and after each break, the page cues a picture and lets the video go in time for it. That picture stood on the screen meanwhile. In the model, with
segments of 1 s and sound that takes 1 s to start, it was 1.16 s early. With segments of 0.2 s it was up to 0.35 s early on any computer, and 1.8 s after a bad spell.
That broke [V4](../../docs/promises.md).

**Causes.** A `<video>` shows whatever it is cued to, and must be let go as long before that is due as its sound takes to start. So where that takes over a segment, no choice
of cue will do. With short segments the page also cued as soon as it had one, which is 0.4 s ahead or [more](screen-10.md). And a skip leaves no gap in the video, so one that
already held the segment after it ran on into that.

**Mended.** Where a segment's time is enough to seek and to start in, the page waits before it cues. Elsewhere it hides the picture, then cues, and shows it again once it is within
a segment of being due. A segment that passed while it was hidden is not reported as played. The video is stopped just short of a skip that would make it over a segment early.
Of 756 mixes of segment, start and seek in the model, 319 had a picture too early, and now none has. All of them still play.

Two of those, which need all the lead that the peer gives, at first took twice as long to find their pace. A seek that outlasted its allowance, and was in time by luck, had taught
the page nothing. It now does, on a computer that is known to be slow.

**Cost.** Such a computer shows black in place of the still, and cues 40 ms later. A slow computer's seek can now add to the lead though it succeeded.

**Tests.** In virtual time, `TestNoStillIsOverASegmentEarlyThoughSegmentsAreShortOrSoundIsSlow`, `TestAQuickComputerNeedHideNoStillThoughSegmentsAreShort` and
`TestTheVideoDoesNotRunOnEarlyAcrossASkip`. `TestAStillThatIsOverASegmentEarlyIsNotOnTheScreen` photographs Chromium's screen, and saw a picture 1.17 s early before the mend.

**Still open, in picture-in-picture.** That window is the browser's, and no style of the page reaches it. By the first cause, a page could only close it at each break, or never
start the video. Either is worse than an early still, and Firefox does not tell a page that it has such a window. `TestNoStillIsOverASegmentEarlyInPictureInPicture` is expected to fail.
