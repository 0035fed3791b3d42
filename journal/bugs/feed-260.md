# feed-260: the encoder exited if an ffmpeg that encodes was killed

**Found by** an independent test of the feed.

**Cause.** Only one that hung was replaced.

**Fix.** Both are.

**Test.** `TestAFilmIsWholeThoughAnFFmpegThatEncodesHangs`.
