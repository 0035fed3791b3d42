# num-1: a number was signed twice with the audience online

**Found by** the independent review of f5c650e.

**How it showed.** A failover to a disk that was 3 s behind, with a restarted encoder, or a lost disk after a standby's turn, and viewers played different video under one number.

**Cause.** A disk that looked fresh, or a receipt of any age, was believed at once.

**Mend.** By [the one rule](../one-rule-for-signing.md): the witnesses are heard first. Lone trackers are now among them, and the encoder keeps its receipt in a file.

At first a lost disk listened for only a second after a viewer agreed with the encoder, so a stranger's replay could bring a reuse with the audience online. It now listens for all 5 s.
And a restart waits for a standby that the receipt names, since an image may end just where that took over.

**Tests.** `TestAReplayHidesNoStandbysTurn`, `TestAReceiptTellsOfAStandbyUntilThatHasCalled`, `TestAReplicaThreeSecondsBehindReusesNoNumber`, `TestAnEncoderThatSatOutAStandbysTurnReusesNoNumber`, `TestPublisherAgainstAModel`, `TestATrackerIsAWitnessForABlankDisk`, `TestAReceiptOutlivesTheEncoder`.

**Cost.** A restart signs nothing for 5 s with a new encoder, a lost disk or a missing standby, which can cost viewers a few segments, and otherwise for up to 0.8 s. A lone tracker is sent each manifest, and sends one back each second.
