# num-5: an old disk with no witness reuses numbers (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** Four cases that the journal did not guarantee each reused a number, and so did a replayed manifest after several recoveries.

**Cause.** A stale receipt was believed, and each jump overshot the bound that later jumps rely on.

**Mend.** By [the one rule](one-rule-for-signing.md). A jump lands on the bound. A late witness, or a manifest that conflicts with the disk's, makes the origin jump at once and tell the operator.

A stale receipt and a stranger's replay could still agree, after a lost disk. So a viewer's word now spares a gap only if there was no time for an unknown encoder's turn, and
otherwise that takes a lone tracker's. Where there are lone trackers, a viewer cannot hurry a whole disk either.

**Tests.** `TestAReplayHidesNoStandbysTurn`, `TestAViewerCannotVouchForAStandbyThatHasGone`, `TestStandbyTakesOverFromASilentFeed`, `TestOnlyATrackerThatRemembersSparesALostDiskItsGap`,
`TestOldDiskReusesNoNumber`, `TestOldManifestBoundsNumbersAfterSeveralRecoveries`, `TestALateWitnessStopsTheHarmAtOnce`, `TestAReplayOfAConflictThatIsOverCostsNothing`.

**Open.** An image, or an old disk on a clock that was set back, with no witness in time. [No rule can tell](one-rule-for-signing.md#what-no-rule-can-mend) those from a crash. Two cases of `TestOldDiskReusesNoNumber` are expected to fail. So are three of `TestAReplayHidesNoStandbysTurn`: an image with no honest witness in time, a lost disk whose lone tracker was cut off with the encoder, and one that is lost as a standby waits for its first answer. What was reused before the witness came is still played, and viewers who held the first video do not report the second. HLS gives the two contents [two addresses](relay-2.md).
