# num-8: an acknowledged segment was lost with the disk (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** The whole audience skipped a segment that had not left the origin when its disk was lost.

**Cause.** The encoder dropped each segment at its acknowledgement.

**Mend.** It keeps each until it is due. An origin that lacks them answers 412, and they are handed over again, each with its receipt, which fixes its place and its bytes. An idle encoder asks every 1.5 s.

At first the origin did not ask if the encoder had dropped a later segment, as after a 429 or a 410. Now any receipt will do.

`encode` also saves them, in a folder that each running encoder has to itself. A new run inherits from all that have ended. A segment is saved before it is tried,
but waits only 50 ms for that, so a disk that is full, broken or hung costs the broadcast nothing. A full one can still mark its list as stale, which is a rename.

The origin takes segments back in any order, and asks an encoder that is idle, or has been replaced, as well as the one that has the floor. It used to ask an idle one
by number alone, so a new broadcast could have been handed the last seconds of the old. Now the receipt decides, and what is left over is never taken as new.

**Tests.** `TestAcknowledgedSegmentsOutliveTheDisk`, `TestAcknowledgedSegmentsOutliveTheDiskThoughALaterOneWasDropped`, `TestSegmentsOfTwoEncodersOutliveTheDisk`, and
all of `ingest/remember_test.go`, which begins with `TestSegmentsOutliveTheOriginsDiskAndACrashOfTheEncoder`. `make test-deb` no longer allows a skip.

**Cost.** The encoder holds a delay's video in memory, and writes it all to disk, with six syncs for each segment. The last of it stays there until the next run.

**Open.** If both disks go, and the encoder with them, no copy is left: `TestASegmentOutlivesBothTheDiskAndTheEncoder` is expected to fail. An encoder that dies in the
moment between an answer and saving it has that segment back only once the origin has listened for 5 s, unless a viewer or tracker shows its manifest. That may be too late to play.
One whose disk is slower than the 50 ms may leave a list that does not name the segment in flight. That could reuse a number, and [now costs a gap](num-5.md).
