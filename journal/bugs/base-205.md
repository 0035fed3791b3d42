# base-205: an outage that takes most of the delay costs more than its own segments

**Found by** the explorer, and by an independent test of the base on real processes.

**How it shows.** An outage of 2 to 3 s at a delay of 3 to 4 s costs two to four segments. So can one of 5 s at a delay of 8 s, at a cover of 1.55.

**Cause.** Children take 0.5 to 1.5 s to reconnect, and the first segments of the backlog then have too little time to spread. In a tight mesh viewers give those up on purpose (`lostCause`), to save the rest.

**Open.** [Several fixes were tried](../a-base-with-little-time.md), and it has not been shown to be a limit. `TestSimulatedOutageOfUnderThreeSecondsAtAShortDelayCostsNoBase` and `TestSimulatedRestartOfTheOriginCostsATightMeshNoBacklog` are expected to fail.

**Traced since,** in the simulator.

| seed | cause |
| --- | --- |
| 81000053 | Children wait for TCP's backoff, and repeat no offer that went down a stale socket. |
| 81001318 | The origin sends a block on a standing request and advertises it too, so the child is sent it twice. |
| 81001399 | A small origin repeats the oldest base until it is due, so each later one leaves too late. |
| 81000825 | A third of the origin's upload goes on upper layers while bases wait. |
| 81000342 | A lone viewer loses a Hello down each stale socket in turn, before it gives the old connection up. |
