# time-15: a frozen origin was not off air, and a firewall's reset hid deadlines

*Superseded: [a pause is now a promise](../a-pause-is-a-promise.md), which ends what was open here.*

**Found by** a model's independent test of the mend to [time-13](time-13.md).

**How it showed.** On real processes, with a lone tracker up:

- While the origin was frozen, or had lost its power, every viewer said `no_signal`. That broke V5 of [the promises](../../docs/promises.md), and was the price of that mend.
- While it was behind a firewall that answers with resets, they said `off_air` and reported nothing. Three cuts gave 156 late skips, which broke B2.

**Cause.** The tracker took any end of the socket between pings for the end of the origin's process. Silence it takes for nothing.

**Mend.** Only a socket that the origin closed counts. After a reset the tracker's word ages, so viewers say `no_signal` and report each deadline.
Saying `off_air` and reporting deadlines too was tried, and undone: see [time-16](time-16.md).

**Tests.** `TestAFirewallsResetDoesNotPassForTheEndOfTheOrigin`, `TestATrackerVouchesForAPauseOnceTheOriginHasHungUp`, `TestDeadlinesAreReportedWhileTheOriginIsCutOffFromItsTracker`,
`TestAViewerThatHasLostTheMeshIsNotToldOffAirByATrackerThatHearsNothing`, `TestAnAnswerSaysForHowLongTheOriginHasNotBeenHeardUnlessItHungUp`.

**Cost.** A process that dies with something unread in its socket resets it too, which is likelier the more signals the tracker is passing on. Its viewers then say `no_signal`.

**Open, and why no rule can mend it.** Every viewer and tracker receives just the same whether the origin has lost its power, or is signing behind a cut. V5 wants `off_air` in the first case. In the second B2 wants each deadline reported, which
a viewer that is `off_air` may not do, and V3 and B5 want `queued`. Viewers say `no_signal`, which is true in both. `TestAnOriginThatIsFrozenOrHasLostItsPowerIsOffAir` is expected to fail.

An origin that dies, and starts again where the tracker cannot hear it, still seems dead. Nothing reaches the tracker that differs from an origin that stays dead, where V5 wants `off_air`.
`TestATrackerDoesNotVouchForAPauseOfAnOriginThatRestartedBehindACut` is expected to fail.

A proxy in front of the tracker closes its side just the same whether the origin was killed or a firewall sent a reset, and a call to the origin is refused in both. Taking that for the end was [time-17](time-17.md), so now it is taken for nothing.
`TestATrackerBehindAProxyVouchesForAPauseOnceTheOriginIsKilled` is expected to fail. Only something that outlives the origin on its machine could tell the tracker, and it is one process.
