# ladder-busy: beside a busy channel, a match started at 401 kbps

**Found** by an independent test of the servers. It took minutes to rise.

**Cause.** The advice went by the share that the channel held. An idle channel holds a tenth of its part, and a small ladder asks for little more.

**Fix.** It goes by what the channel would get by asking: its sure part, or what it holds if that is more, less whatever the line has been found to lack.

**Test:** `TestABusyChannelDoesNotShrinkAnothersLadder`.
