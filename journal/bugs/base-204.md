# base-204: a stalled uplink piled up requests, whose answers overflowed the download

**Found by** tracing the seeds on which `uplink-stall` fails, about one in ten.

**Cause.** While requests were stuck, the download was empty, so its limit was forgotten. The few answers that came had taken seconds, which enlarged the window. The viewer asked for each block several times, and half a megabyte then arrived at once.

**Fix.** An overdue request no longer counts towards the usual round trip. While its uplink is suspected, a viewer keeps its download's limit, sends fewer empty requests, and asks nothing more of a parent that has timed out.

**Test.** `TestSimulatedShortStallOfTheUplinkCostsNoBase`. Its seeds 25 to 48, which were used for the trace, went from five failures to none. Without the first change, two still failed.

A viewer whose uplink was choked also took its skips for a full mesh, and queued itself at a cover of 8. It no longer does: `TestSimulatedViewersAreNotToldThatARichMeshHasNoRoom`.

**Open.** An uplink that stays at a hundredth of its rate still costs the picture ([base-7](base-7.md)).
