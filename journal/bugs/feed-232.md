# feed-232: a change of codec was not followed in FLV from a file, a pipe or the web

**Found by** a review of the documented limits.

**Cause.** Only RTMP went through the demuxer of FLV.

**Mend.** All of them do.

**Test.** `TestAChangeOfCodecIsFollowedInFLV`.
