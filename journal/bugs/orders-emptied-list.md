# orders-emptied-list: a rolling upgrade from 0.4 dropped the CDN, relays and trackers

**Found** by an independent test of the operator's tools.

**Cause.** An upgraded member listed its UDP ports in a field where 0.4 takes only a key. A member of 0.4 took the unreadable list for an empty
one, and replaced it. The memo still had everybody's settings as applied, so nothing put them back.

**Fix.** Beacons give their sender's release. The ports are listed only once every member is known to be upgraded, or if the list has some
already. A server of which nothing has been decided is listed from the settings, which brings back those that were lost.

**What does not come back.** A lost server that a command had added looks like one that it retired. A relay that only some members' settings
have may be one that 0.5 removed and forgot, so it is named in a warning and left off.

**Cost.** While a member of 0.4 is away, viewers reach the trackers by their sockets, as they did with that release.

**Tests:** `TestTheListHasNothingThatRelease04CannotReadUntilEveryMemberIsUpgraded`, `TestServersThatAnUpgradeDroppedComeBackFromTheSettings`.
`make test-upgrades` runs real groups of both releases through random orders and upgrades.
