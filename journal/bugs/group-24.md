# group-24: a log that nobody read hung the origin, an encoder or a tracker

An independent test of the servers found it. Each logged under a lock, or on its loop.

**Fix.** Moving those calls would leave the next one wrong, so the whole program logs through a queue. Beyond 16,384 unread lines it drops them, and a crash may lose the last.

**Test.** `TestALogThatNobodyReadsHoldsNobodyUp`.
