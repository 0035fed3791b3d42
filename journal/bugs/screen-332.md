# screen-332: a page at the bare address stayed dark once another broadcast had begun

**Found by** an independent test of the page.

**Cause.** It asked for the link only when it joined.

**Fix.** While its link is out of date, it asks about every 10 s.

**Test.** `TestAPageAtTheBareAddressFollowsItToTheNextBroadcast`.

`watch` does not follow. Its numbers must only rise, and another broadcast begins again from 1. It says that its link is out of date.
