# order-20: A file at full speed was thrown away

**Found** by an independent test of the operator's commands.

**Cause.** Its segments were refused at once, as covered or before a jump.

**Fix.** See [Take-overs](../take-overs.md). Before a jump, a feed that is faster than real time gets 429.

**Test:** `TestAFileAtFullSpeedIsNotSpentInTheMomentThatItMustWait`.
