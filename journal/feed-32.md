# feed-32: a file's last sound before a gap may be lost (open)

**Found by** the author of the mend to [feed-30](feed-30.md), running the package under heavy load.

**How it showed.** In one run of twelve, `TestAFileKeepsItsSoundThroughAChangeOfCodec` had sound in one frame too few. With the reader of the sound slowed on purpose, three or four were lost.

**Cause.** Where sound has a pipe of its own, as in a later part of a stored transport stream, each pipe has its own reader. During a gap ffmpeg writes only pictures, so a full pipe of sound does not hold them back.
If that reader is held up, they give up waiting for sound that is still in the pipe. That is at most a third of a second of it.

**Tried.** A narrower pipe for the pictures, which bounds only how far the sound runs ahead. Not tried: to read all that is in the sound's pipe before each picture is taken.

**Test.** `TestAFilesSoundIsNotLostInItsOwnPipe`.
