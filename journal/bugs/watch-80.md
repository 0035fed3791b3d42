# watch-80: a recording's slow disk made `watch --hls` play late

**Found by** a model's independent test of the clients.

**How it showed.** With `-o` and `--hls` together, the recording's disk was frozen for 12 s. The playlist stood still, and then had segments up to 10 s late, which were reported as played.

**Cause.** Both outputs took their segments from one queue.

**Mend.** HLS gets each segment as the viewer hands it over, before that queue. **Test.** `TestHLSDoesNotWaitForARecording`.

**Limit.** With `-o`, the report is still of the file: it waits for the disk, as [the guide](../../docs/operators/watching.md#skips) says.
