# screen-10: where sound was slow to start, there was no picture at all

**How it showed.** In a model of a computer whose sound always takes 0.45 s or more to start, as wireless headphones may, the video never ran.
The mend to [screen-1](screen-1.md) brought this in. It was found by reading, and has not been seen in a real browser.

**Cause.** The page allowed at most 0.35 s for a start, and learnt nothing from one that it gave up.

**Mended.** A start that is given up counts as having taken that long. The allowance grows by up to 0.35 s at each try, and has no ceiling.

**Test.** `TestThereIsAPictureThoughSoundIsSlowToStart`, in virtual time, with up to 0.8 s for segments of 1 s.

**Cost.** A try that is a little too slow shows a picture or two late before the page can stop it. That is once where the page can learn enough, and every few
seconds where it just cannot. In a model of a very busy computer, this and [screen-11](screen-11.md) had the video run 44% of the time, against 47%.

**Still open.** The page cues only a picture that it holds, and it holds at most a segment and 0.4 s ahead. With segments of 1 s, a computer that always takes
about 0.9 s to start its sound, or 0.7 s to seek, still shows next to nothing, and reports the segments `late`. With segments of 0.2 s, 0.3 to 0.4 s is enough.
`TestThereIsAPictureThoughStartingTakesAWholeSegment` is expected to fail. Handing segments over earlier would mend it, and leave less time to fetch them. It
was not tried. Nor has a real headset been: one that holds over 0.4 s of sound all the while, and not only at the start, may run dry at each segment.
