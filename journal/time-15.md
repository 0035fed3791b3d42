# time-15: a frozen origin was not off air, and a firewall's reset hid deadlines

**Found by** an independent tester of the mend to [time-13](time-13.md).

**How it showed.** On real processes, with a lone tracker up:

- While the origin was frozen, or had lost its power, every viewer said `no_signal`. That broke V5 of [the promises](../docs/promises.md), and was the price of that mend.
- While it was behind a firewall that answers with resets, they said `off_air` and reported nothing. Three cuts gave 156 late skips, which broke B2.

**Cause.** One piece of word settled two things: what to say, and whether deadlines need a report. The tracker guessed both from how its socket ended.

**Mend.** A tracker that has lost the origin says so, and never vouches that nothing is being made. So viewers report each deadline as `missed`, which is true either way. They also say `off_air`, if the origin hung up,
or if they have a live parent and still nothing newer. One that has lost the mesh, and hears only of silence, says `no_signal`.

**Tests.** `TestAnOriginThatIsFrozenOrHasLostItsPowerIsOffAir`, `TestDeadlinesAreReportedThoughTheOriginHungUp`, `TestDeadlinesAreReportedWhileTheOriginIsCutOffFromItsTracker`,
`TestAViewerThatHasLostTheMeshIsNotToldOffAirByATrackerThatHearsNothing`, `TestAnAnswerSaysForHowLongTheOriginHasNotBeenHeardOrHowItWasLost`.

**Cost.** `missed` lines come with `off_air` for as long as the origin is away. In a pause of the feed there are none, as before.

**Open, and why no rule can mend it.** Every viewer and tracker receives just the same whether the origin has lost its power, or is signing behind a cut. V5 wants `off_air` in the first case, and V3 and B5 want `queued` in the second.
Viewers say `off_air`, since in both nobody can watch. `TestAnOriginThatSignsBehindACutIsNotSaidToBeOffAir` is expected to fail. So is a group misled that has lost the rest of the mesh, just as its only tracker loses the origin.

A viewer with no parent, such as a relay's, receives the same again if it has lost the mesh, and only its tracker has lost the origin. Then everyone else is watching, so it says `no_signal` in all three cases.
`TestAViewerWithNoParentIsToldThatAFrozenOriginIsOffAir` is expected to fail.
