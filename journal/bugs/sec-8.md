# sec-8: any listed tracker set the origin's clock for tickets

**Found by** the independent review of f5c650e.

**How it showed.** After a Refused or an Introduction with last year's date, the origin admitted a ticket that had expired.

**Cause.** The origin ran the viewer's code, which takes the time from trackers.

**Mended.** At the origin, nothing sets that clock.

**Test.** `TestATrackerCannotSetTheOriginsOwnClock`.
