# watch-1: `watch` reported as played what it never wrote

**Showed.** A paused player lost fragments, and got a hole in its timeline, while all were reported as played. A reader of `--json` that blocked stopped the video. The first segment was 0.55 s late.

**Cause.** The pipe had a queue of its own, behind the muxer and out of the report's sight, and held the first fragment for 0.8 s. Reports were written by the goroutine that played.

**Mended.** That queue is gone. A segment is muxed and written only if the player has emptied the pipe by the time that it is due, and is reported afterwards; otherwise it is a skip, marked `unwritten`.
On Linux the pipe is widened to 1 MB, so the write does not wait. Where it does, reports wait for it, and are late but true. Reports go through a spool. The first fragment is held only until it is due.

**Tests.** `TestWatchReportsWhatAPausedPlayerLoses`, `TestWatchHandsAReadyPlayerNothingLate`, `TestWatchPlaysOnWhileItsReportIsNotRead`.

**Cost.** A player has 0.2 s in hand, not 0.8, and each of its decoder's threads swallows a frame. Of 1,030 frames ffplay dropped 2 with two threads, 47 with five and 402 with sixteen, where it had dropped 2 at most.
So the documents' commands now say `-threads 2`.
