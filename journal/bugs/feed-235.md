# feed-235: a change of codec was not followed in a file that was opened with `-ss`

**Found by** a review of the documented limits.

**Cause.** Only ffmpeg could seek, and it keeps its first decoder.

**Fix.** The encoder reads MPEG-TS and FLV itself, and decodes from 15 s before the part that is wanted.

**Test.** `TestAChangeOfCodecIsFollowedAfterASeek`, `TestOnlyThePartThatIsAskedForIsPlayed`.

**Cost.** All that comes before the part is read. The manual lists the containers in which a change of codec is followed, and promises it for no other.
