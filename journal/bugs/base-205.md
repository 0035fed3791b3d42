# base-205: an outage that takes most of the delay costs more than its own segments

**Found by** the explorer, and by an independent test of the base on real processes.

**How it shows.** An outage of 2 to 3 s at a delay of 3 to 4 s costs two to four segments. So can one of 5 s at a delay of 8 s, at a cover of 1.55.

**Cause.** Children take about twelve round trips to reconnect, and a second to notice a crash, and the first segments of the backlog then have too little time to spread. In a tight mesh viewers give those up on purpose (`lostCause`), to save the rest.

**Open.** [Several fixes were tried](../a-base-with-little-time.md), and it has not been shown to be a limit. `TestSimulatedOutageOfUnderThreeSecondsAtAShortDelayCostsNoBase` and `TestSimulatedRestartOfTheOriginCostsATightMeshNoBacklog` are expected to fail.
