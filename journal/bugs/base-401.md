# base-401: a small, tight audience loses pictures soon after it arrives

**Found by** an independent test of [admission by lateness](../lateness-and-places.md), which made it worse.
With 20 real viewers at a cover of 1.32, two or three were queued for 13 s. At 1.45 none was. Simulated at 1.27, ten seeds put out 11 viewers, where they had put out one.

**Cause.** Each newcomer promised an upload that it had only guessed, overfilled its uplink, and went back for old segments. So the mesh was late from the start, and took places back.

**Fix.** A lower guess, and no going back unless the mesh is roomy. See [Capacity that has been shown](../shown-capacity.md). The ten seeds now put nobody out.

**Tests.** `TestSimulatedFewWhoArriveTogetherAtATightMeshKeepTheirPictures` and `TestSimulatedRushOfUnmeasuredUplinksPutsFewOut`.
