# order-93: the next broadcast brought back a relay and a CDN that one member's settings had dropped

**Found by** an independent test of the operator's tools.

**Cause.** Only commands carried over, and the other members' settings were applied afresh.

**Fix.** Each member also carries over which parts of its own settings another's edit has overruled.

**Test:** `TestWhatOneMembersSettingsTookOutStaysOutOfTheNextBroadcast`.
