# feed-228: part of a film is lost when an ffmpeg that encodes hangs (open)

**Found by** reading the code.

**Cause.** The frames that it had taken die with it, and the film plays on until it is replaced. That is logged.

**Not fixed.** No fix has been tried.

**Test.** `TestAFilmIsWholeThoughAnFFmpegThatEncodesHangs`, which is expected to fail.
