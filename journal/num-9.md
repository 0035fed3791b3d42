# num-9: a gap when the disk and the encoder are both lost (open)

**How it showed.** Three to seven numbers were passed over.

**Cause.** It is deliberate.

**Mend.** None is possible: [a segment may have been signed](one-rule-for-signing.md#what-no-rule-can-mend) that only a viewer who is cut off holds. Even a kept receipt does not say what was in flight. The gap is one smaller than it was, and `chmod` no longer causes one.

**Tests.** `TestALostDiskAndEncoderLeaveNoGap` and `TestALostDiskWithNoAudienceLeavesNoGap` are expected to fail.

**Cost.** The second is new. A lost disk, with nobody watching to confirm the encoder's receipt, used to leave no gap, and could reuse numbers.
