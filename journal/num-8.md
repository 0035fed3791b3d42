# num-8: an acknowledged segment was lost with the disk (partly open)

**How it showed.** The whole audience skipped a segment that had not left the origin when its disk was lost.

**Cause.** The encoder dropped each segment at its acknowledgement.

**Mend.** It keeps each until it is due. An origin that lacks them answers 412, and they are handed over again, each with its receipt, which fixes its place and its bytes. An idle encoder asks every 1.5 s.

At first the origin did not ask if the encoder had dropped a later segment, as after a 429 or a 410. Now any receipt will do.

**Tests.** `TestAcknowledgedSegmentsOutliveTheDiskThoughALaterOneWasDropped`, `TestAcknowledgedSegmentsOutliveTheDisk`. `make test-deb` no longer allows a skip.

**Cost, and what is open.** The encoder holds a delay's video in memory. If it dies with the disk, no copy is left: `TestASegmentOutlivesBothTheDiskAndTheEncoder` is expected to fail; it could keep them on its own disk, which has not been tried.
So is `TestSegmentsOfTwoEncodersOutliveTheDisk`: the disk takes segments only in order, so after a standby has handed over its own, the first encoder's are refused. Those have had at least two segments' time to spread.
