# time-3: a viewer with no word reported its skips late

**How it showed.** A viewer that was cut off, or behind a download of a few kbps, reported skips up to 33 s late.

**Cause.** A skip uses up a number. With no word of whether a segment was made, the viewer could only wait or guess.

**Mend.** At each deadline that it does not know to be in a pause, it reports `missed`, with the time and no number. That is true either way. The
numbered skips follow when it knows, and a segment whose deadline was reported is never played. The score now holds a viewer behind a partition to its
deadlines.

A tracker that is asked while a restarted origin takes in its backlog names an old segment, which looks like a pause. So a pause that rests on one such
answer is asked about again at once (`TestWordFromTheMiddleOfABacklogIsNotLongTakenForAPause`).

**Tests.** `TestAViewerWithoutWordReportsEachDeadlineOnTime`, `TestSimulatedSkipsAreReportedOnTimeWhateverBefallsTheViewersLink`,
`TestSimulatedSkipsAreOnTimeWhenAnUplinkIsCutAsTheOriginReturns`.

**Cost, and what is left.** A new kind of line in `watch --json`, a new key in the record and a new event from the player. A viewer that wakes from
sleep reports only the last delay's deadlines that way.

**Open.** Word of a pause is taken to hold for a delay, but an origin that returns gives its encoder's backlog the due times that it would have had.
A viewer that no parent tells learns of those at its next Hello, up to 4 s later. A real one reported a skip 1.2 s late that way. Only a Hello
every second would prevent it, and that was not tried. `TestSkipsAreOnTimeWhenABacklogEndsAPause` is expected to fail.
