# num-1: a number was signed twice with the audience online

**How it showed.** A failover to a disk that was 3 s behind, with a restarted encoder, or a lost disk after a standby's turn, and viewers played different video under one number.

**Cause.** A disk that looked fresh, or a receipt of any age, was believed at once.

**Mend.** By [the one rule](one-rule-for-signing.md): the witnesses are heard first. Lone trackers are now among them, and the encoder keeps its receipt in a file.

**Tests.** `TestAReplicaThreeSecondsBehindReusesNoNumber`, `TestAnEncoderThatSatOutAStandbysTurnReusesNoNumber`, `TestPublisherAgainstAModel`, `TestATrackerIsAWitnessForABlankDisk`, `TestAReceiptOutlivesTheEncoder`.

**Cost.** A restart with a new encoder signs nothing for 5 s, and one with the same encoder for up to 0.8 s. A lone tracker is sent each manifest, and sends one back each second.
