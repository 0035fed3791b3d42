# watch-3: a paused player was given a large segment late, and held up every report

**Found by** an independent tester of the clients.

**Showed.** With segments of 4 s, a player paused for 15 s. `watch` finished writing one 10 s after it was due and reported it as played, and said nothing meanwhile.

**Cause.** A fragment of over 1 MB does not fit in the pipe, and the write had no deadline.

**Mended.** `watch` fills the pipe, and writes the rest once the player has begun to read. If it has not by the deadline, `watch` reads its own bytes back, and reports a skip.
A write that has not ended 0.5 s after the deadline is reported as a skip too, unless [the player is still reading](watch-5.md), and holds nothing up.

**Tests.** `TestAPausedPlayerGetsNoneOfAFragmentThatThePipeCannotHold`, `TestAPlayerThatPausesWithinAFragmentHoldsUpNoReport`.

**Open.** In that last case the player still gets the rest when it goes on: `TestAPlayerThatPausesWithinAFragmentGetsNoMoreOfIt`. It has read the fragment's length by then, so to leave any out would ruin the stream.
Cutting a segment into fragments that fit was weighed and not built. With sound in each, a player stops reading once it has a second of both, so a healthy one would lose the last. With sound only in the last, a pause would part it from the pictures.
Nor would it do to pad the rest to its length. The player would still show late what it had read, and would then be given bytes that nobody had signed.
