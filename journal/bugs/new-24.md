# new-24: replays shut live viewers out of a capped CDN

**Found by** a review of the documents. **Cause.** Viewers reported replays and the live base as one figure.

**Mend.** They are reported apart, and the allowance stops as many replays as it must before any live viewer. See [the design](../live-viewers-come-first.md).

**Tests.** `TestReplaysShutNoLiveViewerOutOfTheCDN`, `TestACapIsKeptByReplaysFirstAndThenByTheCrowdedSource`.
