# order-59: A member that had once doubted a request believed the next, however much later

**Found** by an independent reading of the ingest.

**Cause.** It waited for the repeat, which had gone to another member.

**Fix.** It stops waiting once any member has taken a segment.

**Test:** `TestAMemberThatTheEncoderHasLeftDoubtsItsNextRequestToo`.
