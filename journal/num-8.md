# num-8: an acknowledged segment was lost with the disk (partly open)

**How it showed.** The whole audience skipped a segment that had not left the origin when its disk was lost.

**Cause.** The encoder dropped each segment at its acknowledgement.

**Mend.** It keeps each until it is due. An origin that lacks them answers 412, and they are handed over again, each with its receipt, which fixes its place and its bytes. An idle encoder asks every 1.5 s.

**Tests.** `TestAcknowledgedSegmentsOutliveTheDisk`. `make test-deb` no longer allows a skip.

**Cost, and what is open.** The encoder holds a delay's video in memory. If it dies with the disk, no copy is left: `TestASegmentOutlivesBothTheDiskAndTheEncoder` is expected to fail.
