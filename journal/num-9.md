# num-9: a gap when the disk and the encoder are both lost (open)

**How it showed.** Three to seven numbers were passed over.

**Cause.** It is deliberate.

**Mend.** None is possible once the receipt is lost: [a segment may have been signed](one-rule-for-signing.md#what-no-rule-can-mend) that only a viewer who is cut off holds. But `encode` now keeps its receipt, and notes whether a segment was in flight, so its restart seldom causes one (`TestAReceiptOutlivesTheEncoder`). The gap is one smaller than it was, and `chmod` no longer causes one.

**Tests.** `TestALostDiskAndEncoderLeaveNoGap` and `TestALostDiskWithNoAudienceLeavesNoGap` are expected to fail.

**Cost.** The second is new. A lost disk, with nobody watching to confirm the encoder's receipt, used to leave no gap, and could reuse numbers.
