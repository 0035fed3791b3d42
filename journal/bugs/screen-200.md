# screen-200: pressing play in an outage threw away the paused video

**Found by** an independent test of the page.

**How it showed.** 45 s that the relay had were passed over.

**Cause.** No reach was taken for an empty one, and a player that had left the mesh took its last segment for live.

**Mend.** See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAFanWhoResumesInAnOutageMissesNothing`.
