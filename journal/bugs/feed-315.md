# feed-315: two signals at one frame had one ID in HLS

**Found by** an independent test of clients.

**How it showed.** hls.js kept only one of them.

**Cause.** An ID was a name and a time, and every command but `splice_insert` has one name.

**Mend.** A second range with the same ID gets a number after it.

**Test.** `TestTwoSignalsForOneFrameHaveAnIDEach`.
