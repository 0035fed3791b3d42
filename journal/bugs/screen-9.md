# screen-9: after a bad spell, a page never showed a picture again

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** In a model of a computer that for 8 s is slow to start its sound and to seek, the picture never came back, though the computer was well again.
The mend to [screen-1](screen-1.md) brought this in. It was found by reading, and has not been seen in a real browser.

**Cause.** The page learns how long a seek and a start take, and cues only a picture that it can reach in time. Once those times were so long that no picture
could be reached, it tried none, and only a try could correct them.

**Mended.** When it has tried nothing for the length of two segments, it goes back to the usual times.

**Test.** `TestThePictureReturnsAfterABadSpell`, which runs `pace.js` in virtual time.
