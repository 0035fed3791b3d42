# screen-10: where sound was slow to start, there was no picture at all

**Since then** long buffers of sound have been [mended too](../one-sentence.md#pictures-on-time).

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** In a model, a computer that took about a segment to start its sound or to seek never showed a picture. In Chromium with PulseAudio
holding the sound for 0.3 s, as wireless headphones may, it showed 155 pictures of about 900, and 52 of them late. With 0.7 s it showed only those that it
sought, and reported every segment as played. The mend to [screen-1](screen-1.md) brought this in.

**Causes.** The page can cue only a picture that it holds, and segments always came 0.4 s before they were due. Sound that is held for longer ran dry.
And it took a start to be over when `currentTime` moved. Chromium's sets off at once, for up to a buffer of sound, and only then waits for that to be heard.
So the page learnt that starts were quick, found itself late, and sought again, twice a second.

**Mended.** The page tells the peer how far ahead it needs segments (`Peer.SetLead`), from the times that it has learnt. A start is over when the video has moved
0.5 s: 0.2 s was tried, and PulseAudio's buffers can be longer. One that is too slow is given up as soon as it is seen to be late, and the next is allowed up to 0.2 s more. What a seek really took is not forgotten when it succeeds.

**Tests.** In virtual time, which also holds every picture to 100 ms: `TestThereIsAPictureThoughStartingTakesAWholeSegment`,
`TestThereIsAPictureOnEveryMixOfSlowSoundAndSlowSeeks` and `TestThereIsAPictureThoughHeadphonesHoldTheSoundAllTheWhile`. In Chromium,
`TestASlowComputerIsHandedItsSegmentsSooner`. `BenchmarkHeadphones`, in `make bench-video`, plays through PulseAudio at 0.15, 0.3 and 0.7 s. In three runs of each, nothing was late or lost after the first eight segments.

**Cost.** Such a computer has less time to fetch each segment, by as much as it is slow, and its `layermesh:segment` events come that much sooner. It shows the
cued picture, still, for as long as its sound takes to start, or black while that is [over a segment early](screen-15.md). Learning takes a segment or so for each 0.2 s. A segment of which
under 0.2 s was shown is reported `late`.

**Limits.** The peer gives no more than a quarter of the delay. With the usual 8 s, a seek and a start must together take under about 1.7 s. Buffers of sound over 0.1 s long hide
a late start from the page, so it may show late pictures while it learns: 17, in one of those nine runs. Buffers of over 0.5 s would keep it from learning. No real headset has been tried.
