# num-5: an old disk with no witness reuses numbers (partly open)

**Found by** the independent review of f5c650e.

**How it showed.** Four cases that the journal did not guarantee each reused a number, and so did a replayed manifest after several recoveries.

**Cause.** A stale receipt was believed, and each jump overshot the bound that later jumps rely on.

**Mend.** By [the one rule](../one-rule-for-signing.md). A jump lands on the bound. A late witness, or a manifest that conflicts with the disk's, makes the origin jump at once and tell the operator.

A stale receipt and a stranger's replay could still agree, after a lost disk. So a viewer's word spares no gap: unless there was no time for another encoder's turn,
that takes a lone tracker's. Where there are lone trackers, a viewer cannot hurry a whole disk either.

Four more ways in which a witness vouched for too much are mended. The check of the promises found the first and third, the author of this mend the second, and a reading of the rule the last.

| how | mend | cost | test |
| --- | --- | --- | --- |
| A standby's first segment was signed, and the answer lost. It called on the next origin with no receipt, as if it had had no turn. | A standby says that it is one, and nothing is signed for it until it has been invited and has stopped saying so. | A takeover sends one segment twice. With a standby that does not say so, a lost disk leaves a gap after an outage of over a segment. | `TestAStandbyShowsWhetherItCanHaveHadATurn`, `TestFailoversAgainstAModel` |
| The receipt for a repeat named no standby, since the new origin knew of none. | It keeps the doubt of the one before. | None | `TestARepeatDoesNotHideAStandby` |
| The encoder went on before its slow disk had noted a segment, and died. Its next run said that nothing had been in flight. | Each try is also counted in a file in memory. A list that is behind the count, or has none, vouches for nothing. | A gap, if the origin's disk is lost and the encoder has been started again after a reboot, in a new container, or on any system but Linux. | `TestAListThatIsBehindVouchesForNothing` |
| A lone tracker was frozen through another encoder's turn, or came back in a pause, and vouched for an old manifest. | One that has stood still for a second vouches for nothing until it has caught up. The origin sends the newest manifest again every second. | A gap, if it stalls during the outage. | `TestATrackerThatWasFrozenVouchesForNothingUntilItHasCaughtUp`, `TestATrackerThatReturnsInAPauseIsSentTheNewestManifest` |

**Tests.** `TestAReplayHidesNoStandbysTurn`, `TestAViewerCannotVouchForAStandbyThatHasGone`, `TestStandbyTakesOverFromASilentFeed`, `TestOnlyATrackerThatRemembersSparesALostDiskItsGap`,
`TestOldDiskReusesNoNumber`, `TestOldManifestBoundsNumbersAfterSeveralRecoveries`, `TestALateWitnessStopsTheHarmAtOnce`, `TestAReplayOfAConflictThatIsOverCostsNothing`.

**Open.** An image, or an old disk on a clock that was set back, with no witness in time. [No rule can tell](../one-rule-for-signing.md#what-no-rule-can-mend) those from a crash. Both are cases of `TestAnOldDiskWithNoWitnessReusesNoNumber`, which is expected to fail. What was reused before the witness came is still played, and viewers who held the first video do not report the second. HLS gives the two contents [two addresses](relay-2.md).
