# passthrough-slow-slate: a slow slate made the encoder drop the video before it

**Found** by an independent test of the operator's tools. A slate at 5 pictures a second cost 6 s of a match at 25, and gave dozens of false holes.

**Cause.** All the pictures in hand were measured by the rate of the newest segment, so 6 s seemed a backlog of 30.

**Fix.** Each picture keeps its own segment's rate, for backlogs, gaps and cuts.

**Test:** `TestASlowSlateInALiveLadderCostsNoVideoAndIsNoGap`.
