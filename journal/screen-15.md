# screen-15: a still picture can be shown over a segment early

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it shows.** At a start, and after each break, the page cues a picture and lets the video go in time for it. That picture stands on the screen meanwhile. In the model, with
segments of 1 s and sound that takes 1 s to start, it is 1.16 s early. With segments of 0.2 s it is up to 0.35 s early on any computer, and 1.8 s after a bad spell.
That breaks [V4](../docs/promises.md). With segments of 1 or 2 s, and sound that starts within 0.6 s, it held (`TestNoPictureIsOverASegmentEarly`).

**Cause.** A `<video>` shows whatever it is cued to, and must be let go as long before that is due as its sound takes to start. So where that takes over a segment, no choice
of cue will do. With short segments the page also cues as soon as it has one, which is 0.4 s ahead or [more](screen-10.md).

**Open, and no mend was tried.** Cueing later would help only with short segments, and leaves a seek less time. Hiding the video meanwhile would put black in place of the still, and
picture-in-picture would go round it.

**Test.** `TestNoStillIsOverASegmentEarlyThoughSegmentsAreShortOrSoundIsSlow`, in virtual time, is expected to fail.
