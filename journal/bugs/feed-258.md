# feed-258: every `match start` raised two false alarms

**Found by** a test of a whole season, and an independent test of the operator's tools.

**Cause.** Video from before the start is refused as overdue. The member took that for an outage, and the dashboard for segments that viewers had skipped.

**Fix.** Neither counts it. While an encoder is heard, a match that has had no segment yet is on air, and the preview goes on.

**Tests.** `TestAMatchThatWaitsForItsFirstPictureRaisesNoAlarm`, `TestWhatAnEncoderDroppedBeforeAMatchIsNotShownAsLost`.
