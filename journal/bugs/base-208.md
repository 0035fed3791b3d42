# base-208: Random loss cost a wide download more layers than it had

**Found** by an independent test of [the fix for narrow downloads](../whose-link-is-narrow.md), which caused it.
Real viewers that lost 5% of their packets slid to about 4.4 layers within a minute, against 4.9 with release 0.3. No base was missed.

**Causes**, both in `downlink/spill.go`. Figures are simulated efficiencies.

| cause | fix | gain by itself |
| --- | --- | --- |
| Two or three losses beyond chance proved an overflow at any rate. A link that carries hundreds of packets a second has such a cluster every few seconds. | The proof, and the share left to chance, grow with what the link carries beyond the base. | At 5% loss, 0.94 to 1.00. At 12%, 0.64 to 0.95. |
| Slices that one repair had held up passed the link over 1 ms apart, so each counted as lost. Each cut made more such slices. | After a late slice, one that comes well ahead of the pace is no loss. | Explorer seed 93000150, at 1.8% loss: 0.22 to 0.64. |

The first guess was that the first cause explained that seed too. Its fix alone left it at 0.22.
Downloads of 1 to 4.4 Mbit/s behind 60 ms of buffer, which really overflow, scored 0.96 before the first fix and 0.97 after.

**Tests.** `TestSimulatedRandomLossCostsAWideDownloadNoLayers`, `TestSimulatedSlicesBehindOneRepairAreNotTakenForMoreLosses`.

**Left open**, as base-86: a lone viewer that loses 5% plays a third to a half of the stream, as it did with release 0.3 (`TestSimulatedRandomLossCostsALoneViewerNoLayers`).
A sole source keeps the strict count of losses. Without that, a fall of the origin's line cost a segment on 3 seeds of 8, against 1 with the strict count for all. That is too few runs to be sure of.

**A viewer that a CDN also feeds has no sole source.** The strict count was at first applied to it too, and one viewer in `TestThePromisesHoldThroughACacheThatIsStaleSlowAndLying` fell under 99%.
That was found by bisection on the test's one seed, and the miss itself was not traced.
