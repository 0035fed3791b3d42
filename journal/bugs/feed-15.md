# feed-15: short segments were dropped at the end of a file

**Found by** a model's independent test of the encoder and the players.

**How it showed.** With segments of 250 ms, one or two of the last never reached the origin, and nothing said so.

**Cause.** What x264 has looked ahead at comes all at once. The origin held it back, and a feed with two segments waiting took itself to be behind live.

**Mend.** A second of video may wait, and a feed that has ended drops nothing for being early.

**Test.** `TestTheEndOfAFileIsNotDropped`.
