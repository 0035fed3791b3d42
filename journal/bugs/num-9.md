# num-9: a gap when the disk and the encoder are both lost (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** Three to seven numbers were passed over.

**Cause.** It is deliberate.

**Mend.** None is possible once the receipt is lost: [a segment may have been signed](../one-rule-for-signing.md#what-no-rule-can-mend) that only a viewer who is cut off holds. But `encode` keeps its receipt
(`TestAReceiptOutlivesTheEncoder`), and [the segment that is in flight](num-8.md). Its next run hands that over first, so the one number that is in doubt gets the same bytes
(`TestASegmentInFlightLeavesNoGap`). An origin whose disk is whole refuses it, since it would only be late. `chmod` no longer causes a gap.

**Tests.** `TestALostDiskAndEncoderLeaveNoGap`, `TestALostDiskWithNoAudienceLeavesNoGap` and `TestAStandbyThatHasGoneCostsNoGapWithOnlyViewers` are expected to fail.

**Cost.** The last two are new. A lost disk used to leave no gap on the encoder's word alone, and [could reuse numbers](num-5.md). Now that takes a lone tracker's word too, or a very short outage.
That reuse takes a second encoder. A broadcast that only ever has one pays the gap for nothing, but an origin with no disk cannot know that, and [no receipt can tell it](../one-rule-for-signing.md#why-a-lone-encoders-receipt-cannot-spare-a-long-outage-its-gap).
An outage of under 4 s no longer needs a viewer (`TestAShortOutageCostsNoGapWithNoAudience`).
With a gap, what the encoder made during the outage is dropped.

**Later.** Since 5007999 a standby must [say that it is one](num-5.md), as `encode` does. One that does not looks just like one whose first segment was signed and the answer lost, so it costs a gap even after an outage of a second or two.
An independent model found that the audit's plan `standbys` had begun to fail for that reason, with 26 after 23. The audit's encoder now sends the header, and `TestAStandbyThatDoesNotSaySoCostsNoGap` is expected to fail.
