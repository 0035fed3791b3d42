# num-20: a number was saved and never announced

**Found by** a model's independent test of the operator's tools.

**How it showed.** The disk ran out of inodes, and the encoder was stopped. Once there was room, viewers skipped a number. Until another encoder came, the status was still `failing`.

**Cause.** The segment was saved, and the record after it was not. The number counted as used, but only a repeat or a restart would have announced it.

**Mend.** Such a save [gives no file its name](num-24.md), so the number goes to the next segment. A disk that nobody has tried for three segments is no longer said to be failing.

**Tests.** `TestASaveThatFailsUsesNoNumber`, `TestADiskThatNobodyIsTryingIsNotFailing`.
