# test-2: `prying-offers` failed now and then on a busy machine

**Found by** the independent review of f5c650e.

**How it showed.** `TestNoStrangerStopsTheMatch/*/prying-offers` said "too little was tried", with the product at no fault.

**Cause.** Each scanner left after a fixed 2 s. It runs under `nice`, and needs two handshakes in a row, which then took longer.

**Mended.** A scanner stays until one has got through a neighbour, for up to 10 s. What the test requires is unchanged: the control must spring its trap,
offers must be answered by both ways, and the other trap must never be probed. It is now open to probes for longer.
