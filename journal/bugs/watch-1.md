# watch-1: `watch` reported as played what it never wrote

**Found by** the independent review of f5c650e.

**Showed.** A paused player lost fragments, and got a hole in its timeline, while all were reported as played. A reader of `--json` that blocked stopped the video. The first segment was 0.55 s late.

**Cause.** The pipe had a queue of its own, behind the muxer and out of the report's sight, and held the first fragment for 0.8 s. Reports were written by the goroutine that played.

**Mended.** That queue is gone. A segment is muxed and written only if the player has emptied the pipe by the time that it is due, and is reported afterwards; otherwise it is a skip, marked `unwritten`.
On Linux the pipe is widened to 1 MB, so the write does not wait. [watch-3](watch-3.md) is about where it does. Reports go through a spool. The first fragment is held only until it is due.

**Tests.** `TestWatchReportsWhatAPausedPlayerLoses`, `TestWatchHandsAReadyPlayerNothingLate`, `TestWatchPlaysOnWhileItsReportIsNotRead`.

**Later.** That left four faults.

- A `watch` that was stopped while it held a fragment wrote it 1.3 s late, and reported it as played. The clock is now read last (`TestAWatchThatIsStoppedWritesNothingLate`).
- It was itself a reader of a named pipe, so it kept a stale segment for a player yet to start, and never saw one go (`TestANamedPipeWaitsForItsPlayerAndEndsWithIt`).
- A paused player on a socket went unnoticed until the buffer filled (`TestAPausedPlayerIsNoticedThroughASocket`). This and the last are mended only on Linux.
- A player had 0.2 s in hand, not 0.8, and each of its decoder's threads swallows a frame. Segments now go down a pipe 0.75 s early (`TestWatchGivesAPlayerEnoughInHand`).
  Of 1,150 frames, in two runs on a busy machine, ffplay with sixteen threads dropped 65 and 36, down from 528 and 488; with two, 2 and 4, down from 46 and 31.

The state also stayed `playing` for as long as the player was stuck. From the third segment that is not written it is now `queued`, and the status is marked `unwritten`.
The reason is `not_receiving`, so that programs have no new one to learn. `TestWatchReportsWhatAPausedPlayerLoses` checks the state at every play.

**Cost.** A viewer with a player on a pipe has 0.5 s less to fetch each segment. Before these mends ffplay dropped 2 frames at most, so the documents' commands say `-threads 2`.
