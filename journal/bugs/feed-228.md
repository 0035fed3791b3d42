# feed-228: part of a film was lost when an ffmpeg that encodes hung

**Found by** reading the code.

**Cause.** The frames that it had taken died with it, and the film played on until it was replaced.

**Mend.** A film waits for the encoder, which keeps its frames until their segment has gone out. Dropping frames never made a slow encoder's segments come sooner. The cost is a segment or two of raw pictures in memory: by calculation, 41 MB for each second at 720p30.

**Test.** `TestAFilmIsWholeThoughAnFFmpegThatEncodesHangs`.
