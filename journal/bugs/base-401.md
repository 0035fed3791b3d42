# base-401: a small, tight audience loses pictures soon after it arrives

**Found by** an independent test of [admission by lateness](../lateness-and-places.md), which made it worse. It is open. [A lower first guess](../shown-capacity.md) mended it, and was undone.
With 20 real viewers at a cover of 1.32, two or three were queued for 13 s. At 1.45 none was. Simulated at 1.27, ten seeds put out 11 viewers, where they had put out one.

**Probable cause.** The mesh is late while its uplinks are being measured, and a viewer who has only just come withstands almost no pressure.

The change stays, because the bug that it mended put out 431 viewers of 500.

**Test.** `TestSimulatedFewWhoArriveTogetherAtATightMeshKeepTheirPictures`, which is expected to fail.
