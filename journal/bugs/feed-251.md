# feed-251: a standby that was ahead of the other encoder dropped its lead at a take-over

**Found by** reading.

**Cause.** It took its queue for a stall's backlog, and dropped segments when the origin said that it was early.

**Fix.** It keeps as many as were waiting when it took over.

**Test.** `TestATakeOverKeepsTheMatchWholeWhateverTheClocksAndTheLag`.
