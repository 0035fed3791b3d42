# time-14: a viewer with no parent flickered to `no_signal` while the origin was dead

**Found by** the author of the mend to [time-13](time-13.md), who saw it once. An independent model reproduced it.

**How it showed.** With the origin killed and a lone tracker up, a viewer went from `off_air` to `no_signal` for a moment, and wrote `missed` lines up to 1.9 s late. That broke V5 of [the promises](../../docs/promises.md).
On real processes it happened twice in 100 s, or 43 times with a second tracker dead. A relay's viewers did the same.

**Cause.** A viewer that has heard nobody for 1.8 s takes itself to be cut off. With no parent it hears only trackers, which it asks in turn. A dead tracker and a report to the dead census, or two dead trackers,
put 2 s between answers. The test of [time-10](time-10.md) had parents.

**Mend.** In a pause, such a viewer follows an unanswered Hello with one to the tracker that last answered. Then the turns go on.

**Test.** `TestAViewerWithNoParentStaysOffAirWhileOneTrackerAnswers`.

**Cost.** The living tracker has about every second Hello of these viewers, however many are dead.
