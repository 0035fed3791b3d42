# base-302: a small origin never caught up after an outage

**Found by** tracing simulated failures.

**How it showed, and why.** Visitors kept half of the upload, and the rest held little more than one base and the children's upkeep. In seed 93000027 each base left 2 s late for the rest of the run, and the viewers who missed it kept the tracker busy.

**Fix.** While a base that children need has yet to leave once, visitors have a fifth of the upload. Newcomers wait longer meanwhile. That seed now misses 2,543 bases where it missed 10,145, so it still fails.

**Test.** `TestVisitorsGiveWayWhileABaseHasYetToLeave`.
