# feed-236: passthrough refuses a ladder whose only sound is HE-AAC (open)

**Found by** a review of the documented limits.

**Cause.** A layer's sound is AAC-LC at 44.1 or 48 kHz. The refusal comes at once, with its reason.

**Mend.** None was tried. The format, the page, the relay's MPEG-TS and the packets of silence would all have to change, and Debian's ffmpeg cannot make HE-AAC to test them with.

**Test.** `TestALadderWhoseOnlySoundIsHEAACGoesOut`, which is expected to fail.
