# feed-221: with ffmpeg 5.1, pictures in PES packets of a few bytes can lose a frame

**Found by** the test that repackets a stream at random.

**Cause.** ffmpeg's parser loses their timestamps. It showed on 2 seeds of 16 with pictures of about 20 bytes, each cut in two. It did not with ordinary pictures, with a current ffmpeg, or in passthrough.

**Mend.** None yet. The encoder would have to find the pictures of every codec itself, and hold each back until the next begins.

**Test.** `TestTinyPicturesAreAllKeptHoweverTheyAreCutIntoPackets`.
