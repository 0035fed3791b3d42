# watch-7: a segment was reported as played, and its end was never written

**Found by** a model's independent test of the mend to [watch-3](watch-3.md), which caused it.

**Showed.** A reader stopped for 2.7 s in every five or so, with segments of 4 s and 1.5 MB. `watch` reported 11 as played, which is 1,320 pictures, and had written 1,115, some of them from segments that it had skipped.
A reader that emptied its socket five times a second lost 20 segments of 65, where it had lost none.

**Cause.** Chunks went on waiting for the player after the report, and the rest were dropped if it stood still. Nothing told of that. And a reader got only one chunk each time that it looked.

**Mended.** Chunks wait for the player only until the report. After a skip none follows, and after a play all do. The first reader now has all that was reported, and the second loses nothing.

**Test.** `TestAPlayerThatPausesAfterTheReportGetsEveryChunk`. It replaces `TestAPlayerThatPausesAfterTheReportGetsNoChunkLate`, which asked for the loss.

**Cost.** A player that pauses after the report shows the rest when it goes on, as it does with a segment that fits in the pipe.
