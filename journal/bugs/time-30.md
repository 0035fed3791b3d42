# time-30: a viewer that had waited for the processor held its reports back further (partly open)

**Found by** the independent check of the promises, on full cores, where skips were reported 1.4 and 1.9 s late. The cause was found in virtual time.

**Cause.** Any second without a call was taken for [a possible step of the clock](time-5.md), so skips waited for a tracker's answer. After a wait of 1.4 s with no tracker, that added 0.65 s in `watch`.
In a page it added 2 s, and held back the pictures too.

**Mended.** The driver says how much time it has taken on trust (`Config.Slept`). If that has not risen, the time really passed, and the reports are the first thing that the viewer does. It still asks for the time.
After sleep, or a step, nothing has changed. The simulator gives no such count, so its frozen viewers wait as before.

**Tests.** `TestAViewerThatWasOnlyKeptWaitingReportsItsSkipAtOnce`, `TestAStepThatTheDriverTakesForSleepStillCostsNoPicture`.

**Open.** A process that does not run can write nothing, so a report is late by as much of the wait as follows the deadline: `TestAViewerThatGetsNoProcessorStillReportsOnTime`.
It cannot be made beforehand, since a viewer does not know that it is about to be kept waiting, and would have to skip everything.
