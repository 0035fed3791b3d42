# base-40: after an outage, an audience that did not share was queued

**Found by** a model's independent test of the promises.

**How it showed.** An origin of 20 Mbps fed 30 viewers who did not share, at a cover of 1.67, and was killed for 15 s. After each of five returns, 4 to 14 of them were queued, and missed up to 9 segments.

**Cause.** A viewer stops measuring the supply once a manifest is overdue. But it finds the origin silent a second or two before that, and in between it took samples without the origin's share.
Here that was all of it, so the cover fell from 1.6 to about 0.4. That figure stood for the whole outage, and for 6 s after, since a viewer that is short of parents waits so long before it samples again. The gate took it for a lasting shortage.

**Mend.** A viewer that has just lost the origin, with no goodbye, takes no sample of the supply. There is no new video without the origin, and it brings its share back with it.
On real processes, the same case then missed nothing in two outages. In simulation, with 32 viewers, those under 99% went from 3 to 10 in each of six runs to none.

**Test.** `TestSimulatedAudienceThatDoesNotShareKeepsItsPlacesThroughAnOutage`.

**Cost, and limits.** A viewer that alone is cut off from the origin votes with its parents for up to 6 s. At a cover of 1.47 the backlog itself can still be too much: in simulation,
an outage of 3 s left 1 or 2 of 34 viewers under 99% (it was 5 to 8), and one of 6 s left 14 to 16 (it was 19 to 25). Those were not traced, and are counted under [K15](K15.md).
