# order-21: A short, silent cut lost a segment

**Found** by an independent test of the operator's commands.

**Cause.** The encoder took over a second to find the line again, and the promise had no slack.

**Fix.** It spreads four calls over a second. A notice stops at the next due time if it would only just pass it.

**Test:** `TestALineThatIsBackIsFoundBeforeTheSystemCallsAgain`, `TestAnEncoderThatIsBackAMomentAfterFiveEighthsOfTheDelayLosesNothing`.
