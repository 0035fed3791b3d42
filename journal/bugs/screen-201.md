# screen-201: one wrong bit in a CDN's reach stopped rewinding

**Found by** an independent test of the page.

**How it showed.** "Back 10 seconds" did nothing, beside a healthy relay.

**Cause.** The first server's unsigned word set where live was.

**Mend.** See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAWrongReachDoesNotMoveTheLivePicture`.
