# screen-202: a replay left out good segments

**Found by** an independent test of the page.

**How it showed.** One was lost after an outage, and some at the end of a hole. By reading, two damaged ones in a row stalled it for good.

**Cause.** It stepped ahead after failures, and never went back.

**Mend.** It goes back over whatever it has stepped across. See [the mechanism](../unknown-is-not-none.md).

**Test.** `TestAReplayLeavesOutNothingThatAServerHas`.
