# base-208: Random loss costs a wide download more layers than it did (open)

**Found** by an independent test of [the fix for narrow downloads](../whose-link-is-narrow.md), which caused it.
Real viewers that lost 5% of their packets slid to about 4.4 layers within a minute, against 4.9 with release 0.3. No base was missed.

**Cause**, by reading: `downlink/spill.go` takes a chance cluster of losses for an overflow.

**Not fixed**, and it has no test yet. The fix stays, because the old bug cost the base.
