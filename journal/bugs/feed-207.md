# feed-207: a recording played a later match's sound at the first one's sample rate

**Found by** an independent test of the clients.

**Cause.** A file has one header.

**Mend.** After a change, each packet has an ADTS header, at 7 bytes each. That is outside MP4's standard, but ffmpeg follows it, with the format changing any number of times. No other player was tried. The HLS address gives a new header after a discontinuity.

**Test.** `TestARecordingKeepsItsPitchThroughChangesOfFormat`.
