# order-10: Old secrets put a group on air under an earlier link

**Found** by an independent test of restores.

**Cause.** An encoder's former receipt was enough to find the broadcast.

**Fix.** For a group it is not, and the refusal says to set `name`.

**Test:** `TestAGroupThatIsRebuiltFromOldSecretsDoesNotTakeALaterBroadcastsFeed`.
