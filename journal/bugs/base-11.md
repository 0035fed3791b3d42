# base-11: Quality stays low, or will not settle

**Found by** the independent review of f5c650e.

**Partly open.** Some small audiences stay at an efficiency of 0.3 long after their faults end (K21). Five viewers on an origin of 3 Mbps change quality many times a minute (K52).
`doomsayers-tight` at 10,000 viewers has left one under 99% on some seeds. That is too rare and too large for a test, and was not run again.

**Causes.** In K52 the tide follows the audience's upload, and passes what the origin can send even once, so layers are aimed for and never finished.
The three seeds of K21 differ: a greedy viewer takes a third of a small origin; a lone viewer's estimate of its download takes a minute to grow back; and most upload is behind strict NATs, as in [K16](K15.md).

**Tried.** A viewer that keeps falling short of its aim gives up a layer, for a time that doubles. Gently, that left 10 to 19 changes a minute. Firmly, it left 1 to 6, but took efficiency from 0.61 to 0.45
there and from 0.69 to 0.64 in `rtc-tight`, and mended none of the three seeds. It was left out. None of this costs the base.

**K52 is mended.** The origin's children aim for no more than it can send 1.2 times. Simulated, five viewers, means of five seeds, as efficiency and changes a minute:

| origin, Mbps | no limit | 1.2 times | 1.35 times |
| --- | --- | --- | --- |
| 3 | 0.68, 5.4 | 0.64, 0.2 | 0.64, 0.2 |
| 3.5 | 0.79, 5.2 | 0.78, 5.3 | 0.62, 0.2 |
| 5 | 0.78, 5.1 | 0.80, 2.1 | 0.80, 2.1 |
| 6 | 0.80, 4.9 | 0.79, 5.0 | 0.79, 5.1 |

Where the origin is not the limit, five viewers still change about five times a minute. One viewer's layer is then a tenth of the whole supply.

**Tests.** `TestSimulatedFewViewersDoNotChangeQualityEveryFewSeconds` passes. `TestSimulatedQualityReturnsAfterFaults`, for K21, is still expected to fail.
