# feed-16: a sound track that was empty, or began late, stopped the picture

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the encoder and the players.

**How it showed.** A sender that named a sound track and sent none of it was hung up on at every call. A file whose sound began 6 s in was refused, in ffmpeg's words about a buffer.

**Cause.** ffmpeg 5.1 writes nothing until each track has had a packet, and holds only 128 pictures or 50 MB meanwhile, whichever is more.

**Mend.** The encoder says what is wrong, and takes a feed's next call without its sound.

**Test.** `TestAFeedWhoseSoundDoesNotComeStillHasAPicture`.

**Since.** That lost sound which began late, and missed most real feeds. [feed-21](feed-21.md) replaces it.
