# feed-235: a change of codec is not followed in a file that is opened with `-ss` (open)

**Found by** a review of the documented limits.

**Cause.** Only ffmpeg can seek, and it keeps its first decoder. The same goes for other containers that only it reads.

**Mend.** None was tried. To decode from the start would keep a long film off air for minutes, so the demuxer would have to seek.

**Test.** `TestAChangeOfCodecIsFollowedAfterASeek`, which is expected to fail.
