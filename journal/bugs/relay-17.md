# relay-17: viewers who were cut off could still pass for a strain

**Found by** the author of the mend to [relay-14](relay-14.md), which moved the timing of an existing test.

**How it showed.** Five of a relay's seven viewers were cut off, and 1.2 s later it had 6 places of 54 for them.

**Cause.** What had left for a child was the blocks sent, less the socket's backlog. But the backlog has adverts in it too. One heartbeat that could not leave made the last base, long delivered, seem a few bytes short.

**Mend.** What has once been seen to leave stays so.

**Test.** `TestViewersWhoAreCutOffAreNoStrain`, at a cut of 8.2 s.
