# base-7: A stalled uplink costs the base

**Open.** An uplink that stalls for 3 s costs its viewer up to 8 s of picture, and a fall from 20 to 0.4 Mbps up to 11 s. One cut to under 50 kbit/s loses more (K20).

**Cause.** Requests wait in the uplink behind blocks that were sent at the old rate, and parents hang up on a silent child.

**Tried.** Waiting 10 s for a silent child, with a greater lead for the base (40, and 220 for its age), cleared the stall on eight seeds, but not the fall. It also weakens the deference of newcomers.

**Tests.** `TestSimulatedShortStallOfTheUplinkCostsNoBase`, `TestSimulatedFastUplinkThatTurnsSlowCostsNoBase` and `TestSimulatedUplinkCutToATrickleCostsNoBase`, which are expected to fail.
