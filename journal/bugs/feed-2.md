# feed-2: Sound that changed its format, or paused, was lost

**Found by** the independent review of f5c650e.

**Showed.** A change from stereo to mono did as [feed-1](feed-1.md) did. Sound that was missing for 20 s never returned.

**Cause.** A change of format restarts ffmpeg's filters. And in a transport stream, ffmpeg takes a gap of 10 s in one stream for a jump of its clock, and closes it.

**Mended.** The first is mended by the timestamps. For the second, ffmpeg is told to close no forward gap. The pacer closes one itself if it is over 10 s and has neither pictures nor sound.
A file is now paced by its frames, since `-re` would wait out such a jump.

**Tests.** `TestSoundThatChangesFormatStaysInStep`, `TestSoundThatReturnsIsHeard`, `TestAJumpOfTheFeedsClockCostsNothing`.

**Cost.** A still of over 10 s in a file with no sound is cut short. A source whose sound alone jumps far ahead is no longer put right.
