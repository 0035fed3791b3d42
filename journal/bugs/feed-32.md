# feed-32: a file's last sound before a gap could be lost

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the author of the mend to [feed-30](feed-30.md), running the package under heavy load.

**How it showed.** In one run of twelve, `TestAFileKeepsItsSoundThroughAChangeOfCodec` had sound in one frame too few. With the reader of the sound slowed on purpose, three or four were lost.

**Cause.** Where sound has a pipe of its own, as in a later part of a stored transport stream, each pipe has its own reader. During a gap ffmpeg writes only pictures, so a full pipe of sound does not hold them back.
If that reader is held up, they give up waiting for sound that is still in the pipe. That is at most a third of a second of it.

**Tried.** A narrower pipe for the pictures, which bounds only how far the sound runs ahead.

**Mend.** If there is anything in the sound's pipe when a picture comes, the picture waits for one read of it, which takes it all. It never waits for sound that ffmpeg has not written.

**Test.** `TestAFilesSoundIsNotLostInItsOwnPipe`. With each read of the sound held up for 20 ms, the test that first showed it failed in both of two runs without the wait, and passed in both with it.

**Cost.** One more system call for each picture, where sound has its own pipe.
