# base-206: liars at a small origin kept an audience from it, or took its upper layers

**Found by** tracing two seeded tests, which failed when other changes dealt their luck afresh.

**Causes and fixes.** The origin makes room for a viewer that has had no base for a whole delay. One lucky base reset that, so an audience with a fifth of its pictures waited 50 s. It now takes two.
And the origin gave first copies of upper layers to children who lived on claims for the base, and passed nothing on. Those now get an eighth of their part.

**Tests.** `TestLiarsWhoComeFirstGainNothingByAnyTrick` and `TestSimulatedNewcomersWhoShareNothingAndSoonLeaveOweNothing`, which each fail without their fix.
