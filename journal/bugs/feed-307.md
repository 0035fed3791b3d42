# feed-307: a new relay listed segments without their advert break

**Found by** an independent test of servers.

**How it showed.** For a few seconds its playlist lacked the tag that another relay's had.

**Cause.** One manifest lets a relay list a whole run, but only a base repeats the break that is under way.

**Mend.** It lists nothing of a running match until it has read a base.

**Test.** `TestAServerListsNothingUntilABaseHasToldItOfAnyBreak`.

**Cost.** A new relay's playlists come when its first segment does.
