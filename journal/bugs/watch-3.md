# watch-3: a paused player was given a large segment late, and held up every report

**Found by** a model's independent test of the clients.

**Showed.** With segments of 4 s, a player paused for 15 s. `watch` finished writing one 10 s after it was due and reported it as played, and said nothing meanwhile.

**Cause.** A fragment of over 1 MB does not fit in the pipe, and the write had no deadline.

**Mended.** `watch` fills the pipe, and writes the rest once the player has begun to read. If it has not by the deadline, `watch` reads its own bytes back, and reports a skip.
A write that has not ended 0.5 s after the deadline is reported as a skip too, unless [the player is still reading](watch-5.md), and holds nothing up.

**Tests.** `TestAPausedPlayerGetsNoneOfAFragmentThatThePipeCannotHold`, `TestAPlayerThatPausesWithinAFragmentHoldsUpNoReport`.

**Mended: the rest came late.** In that last case the player still got the rest when it went on. Such a fragment now goes in chunks of a tenth of a second or a little more, each with its sound, and ending where no picture needs a later one.
Until the report, a chunk is written once the last has been read. None follows a skip, and the next segment carries on from the cut with no hole. So too on a socket.

At first any player that rested for 0.4 s was cut short. But ffplay, once it has run dry, takes a second at once and then rests, so each cut caused the next: a pause of 10 s cost seven segments of 4 s, where it had cost three.
One that has read ahead of the clock is now left alone.

The tests are `TestAPlayerThatPausesWithinAFragmentGetsNoFurtherChunk`, `TestAPlayerThatIsAheadMayRest`, `TestChunksPlayJustAsTheWholeDoes` and `TestAFragmentCanBeLeftAtAnyCut`.

**Cost.** A player that pauses after a segment is reported as played [gets the rest when it goes on](watch-7.md). With such segments ffplay reads only a second ahead, so if it falls further behind than that it loses one.

**Mended: the chunk in the pipe.** On Linux, one that the player has not begun is taken back at the skip: `TestAPlayerThatPausesGetsNoChunkThatItHasNotBegun`.
Other systems now get chunks too, and their pipes hold little: `TestAPipeThatCannotBeLookedIntoIsGivenChunks`. That was tested only on Linux.

## Why a chunk that has been begun must be finished

Two players read the same first bytes before the deadline. One then plays them, and the other pauses. `watch` must give both the same, since until then they are alike, and it cannot recall what has been read.
So a player that pauses can always show something late. What it has read also includes the chunk's length, and that many bytes must follow, or the stream is ruined. They can only be the video, or bytes that nobody signed.
