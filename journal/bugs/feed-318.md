# feed-318: a preview could outrun a film's subtitles

**Found by** a run of the suite on a full machine.

**How it showed.** One frame had the first of two tracks' cues, and not the second.

**Cause.** The first cue of any track was taken to show that none was behind. A preview decodes as fast as it can, and the ffmpeg that reads the subtitles had been kept waiting.

**Mend.** Each queue knows how far it has been read, and a frame waits for that while no clock is running. A track that keeps it waiting for 3 s is not waited for again.

**Test.** `TestAHurriedFilmWaitsForItsSubtitles`.
