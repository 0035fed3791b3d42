# group-16: one member on a thin or lossy line stopped the broadcast

The audit found it for a leader, and an independent test for a follower. Heartbeats pass over a line that is too slow for the video, so nothing moved the lead or the encoder.

**Fix.** The rules of [Slow connections](../bad-lines-and-stale-answers.md) are carried over.

**Test.** `TestAMemberWhoseUplinkIsSlowerThanTheStreamHoldsNoSegmentForTwoSeconds`.
