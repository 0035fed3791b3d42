# relay-214: `watch --download-mbps` was not kept at a relay

**Found by** an independent test of the clients.

**How it showed.** A limit of 500 kbit/s took 723 in the first 10 s.

**Cause.** The limit only chose the layers, and a relay sends as fast as it can.

**Mend.** Requests are paced by the limit. Counting only their own bytes gave 613, so what the mesh brings and the packets' headers count too. A viewer with a tight limit starts later.

**Test.** `TestAViewerKeepsToTheLimitOnItsDownload`.
