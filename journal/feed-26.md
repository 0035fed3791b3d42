# feed-26: gaps in a separate playlist of sound cost pictures (open)

**Found by** an independent tester of the mend to [feed-25](feed-25.md). It is older than that.

**How it showed.** A live HLS source with segments of 2 s had its sound in a playlist of its own, and none from 12 to 20 s, or from 28 to 42 s. In three runs of three, 60 to 108 pictures were lost,
and the broadcast fell about 8 s behind. Nothing was logged. With no gaps, none was lost.

**Cause.** Not traced. ffmpeg may wait for the sound while the pictures' segments expire.

**Open.** No mend has been tried, and no test shows it yet.
