# feed-313: a test of sound through a change of codec once found frames missing

**Found by** a run of the suite on a busy machine, perhaps with a full disk. It was the known issue busy-feed.

**Cause.** Not proved. The test wrote its films and ignored any error, so a full disk would give it a short one. Its film's clock also went back, which each ffmpeg then mended by itself.

**Mend.** The test fails at once if it cannot write, and the clock is mapped before any decoder sees it.

**Test.** `TestAFileKeepsItsSoundThroughAChangeOfCodec`. It passed in 12 copies at once on three cores.
