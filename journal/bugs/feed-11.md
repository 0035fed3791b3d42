# feed-11: `encode --loop` lost the start of some transport streams

**Found by** the project's own tests, on a busy machine.

**How it showed.** A browser test failed on a busy machine, because its broadcast of a looped `.ts` of 3 s had ended with "the feed has sound but no pictures". Release 0.1
stops on such a file too.

**Cause.** When ffmpeg 5.1 goes back to the start of some `.ts` files, it seems to land after the first key picture. `-seek_timestamp 1` did not cure that.

**Mended.** Nothing seeks. Each round has an ffmpeg of its own, started a round ahead, and its frames follow on from the last round's. A file of under 60 pictures is decoded once, and played from memory.

**Tests.** `TestATransportStreamWithOneKeyPictureCanBeLooped`, `TestEachTimeRoundALoopIsTheSame`.

**Cost.** A second ffmpeg waits, with its memory. The file must stay where it is: if it is removed, the encoder stops when it next goes round.

**Later.** Sound that outlasted the pictures was cut, so a still with music repeated its first 20 ms, and at 50 frames a second. The last picture now stays while there is sound, if that is for over a quarter of a second
(`TestALoopedStillKeepsItsRateAndAllItsSound`).
