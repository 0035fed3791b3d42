# screen-14: a video that was waiting out a break showed a late picture

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** A segment that reached the video 0.6 s after it was due, just after a skip, had one picture shown, 0.5 s late, every time. The mend to
[screen-12](screen-12.md) brought this in.

**Cause.** During a break the video seeks 0.1 s beyond what it holds, where there is no picture. But that is where the next segment is put. If it was by then too late
to cue any of that segment, nothing called the seek off.

**Mended.** The video is sent on beyond each segment before that goes in. Doing so just afterwards was tried first, and on busy cores the browser won the race once in 36 times.

**Test.** `TestASegmentThatReachesTheVideoTooLateIsNotShown`, in Chromium: three late pictures without the mend, and none with it.

**Cost.** As a break ends there is one more `seeking` event, and `currentTime` is for a moment a segment ahead.
