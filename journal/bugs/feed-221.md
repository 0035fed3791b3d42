# feed-221: with ffmpeg 5.1, pictures in PES packets of a few bytes could lose a frame

**Found by** the test that repackets a stream at random.

**Cause.** ffmpeg's parser loses their timestamps. It showed on 2 seeds of 16 with pictures of about 20 bytes, each cut in two.

**Mend.** A PES packet with no times is joined to a short one before it. The first guess was that the encoder would have to find the pictures of every codec, and hold each back. It needs neither.

**Test.** `TestTinyPicturesAreAllKeptHoweverTheyAreCutIntoPackets`.
