# time-3: a viewer with no word reported its skips late

*Superseded: [a pause is now a promise](../a-pause-is-a-promise.md), which ends what was open here.*

**Found by** the independent review of f5c650e.

**How it showed.** A viewer that was cut off, or behind a download of a few kbps, reported skips up to 33 s late.

**Cause.** A skip uses up a number. With no word of whether a segment was made, the viewer could only wait or guess.

**Mend.** At each deadline that it does not know to be in a pause, it reports `missed`, with the time and no number. That is true either way. The
numbered skips follow when it knows, and a segment whose deadline was reported is never played. The score now holds a viewer behind a partition to its
deadlines.

Word of a pause is no promise: an origin that returns gives its encoder's backlog the due times that it would have had, and a tracker may even be asked
in the middle of that. So a viewer in a pause that gets no notices, or has no parent left, asks every half second to a second. It was every 2 to 4 s.

**Tests.** `TestAViewerWithoutWordReportsEachDeadlineOnTime`, `TestSkipsAreOnTimeWhenABacklogEndsAPause`, `TestWordFromTheMiddleOfABacklogIsNotLongTakenForAPause`,
 `TestSimulatedSkipsAreReportedOnTimeWhateverBefallsTheViewersLink`,
`TestSimulatedSkipsAreOnTimeWhenAnUplinkIsCutAsTheOriginReturns`.

**Cost, and what is left.** A new kind of line in `watch --json`, a new key in the record and a new event from the player. A viewer that wakes from
sleep reports only the last delay's deadlines that way. While the origin is down, a lone tracker gets about four times the Hellos.

At 60 Mbps it answers some 10,000 a second, which an audience of about 8,000 then asks for. In a larger one, each viewer is answered as often as before, and a newcomer waits longer.

**Mended: cut off in a pause.** Such a viewer went by its last word for a delay, and if a backlog ended the pause, reported those deadlines as late. It now doubts the pause once
no parent or tracker has said anything for 1.8 s, which is two heartbeats, and reports every deadline since the last did. So a stall of its link that long shows as `no_signal`. The tests are
`TestSkipsAreOnTimeWhenABacklogEndsAPauseJustAsTheViewerIsCutOff` and `TestAViewerThatIsCutOffInAPauseReportsEveryDeadlineSince`.

**Mended: around a short pause.** A segment with no manifest is reckoned back from a later one. If a pause lay between, that was too late by its length, and nothing was said meanwhile: viewers
in a relay's queue reported four skips up to 2.8 s late. Nothing shows which segments came before the pause, so their numbers still wait. But each deadline that they would
have had is now reported as `missed`. The test is `TestAViewerWithNoManifestsReportsEachDeadlineAroundAShortPause`.

**Mended: the start of that silence.** A deadline there was still reported about 2 s late. If two parents were being heard, one missed heartbeat from each shows as much as two from one, so the wait is then 0.95 s.
The tests are `TestEvenTheFirstSkipIsOnTimeWhenABacklogEndsAPauseJustAsTheViewerIsCutOff` and `TestAViewerStaysOffAirWhileOneOfItsParentsIsHeard`. The cost is that a shorter stall of the link shows as `no_signal`.

**Open.** With one parent or none it is as it was: `TestEvenTheFirstSkipIsOnTimeWhenAViewerWithOneParentIsCutOffInAPause` is expected to fail.
The shorter wait was tried for all. A viewer with no parent then changed state 430 to 860 times in a pause of ten minutes, since a tracker's answers are further apart than that, and one with a single parent would at any lost heartbeat.
An origin that kept to its notices would have to drop the backlog, which today saves an outage of a few seconds.
