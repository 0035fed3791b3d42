# base-113: an overfull mesh slowly fell behind, and then put out hundreds at once

**Found by** simulations of `rtc-overload` with thousands of viewers.
The cause and the fix are in [Lateness and places](../lateness-and-places.md). It was traced in a small audience at a shorter delay, and not at that size.
**Tests.** `TestSimulatedMeshThatIsFallingBehindLetsNobodyElseIn`, `TestALateMeshOpensNoPlaceAtACoverThatWouldOtherwiseDo`.
