# orders-trial: after a trial of `--as-is`, the link had no page until kick-off

**Found** by an independent test of the operator's tools. A viewer who came early never played.

**Cause.** The renditions were dropped only when a segment in layers was taken, and none is between matches.

**Fix.** They are also dropped once they have not been fed for half a minute, if a match is to come or an encoder is waiting for one. A difference
between viewers is still remembered for its ten minutes.

**Cost.** On a channel with a scheduled match, a stream that pauses for half a minute outside an advert break gets new swarms.

**Test:** `TestAfterATrialOfAsIsTheLinkHasItsPageBeforeKickOff`.
