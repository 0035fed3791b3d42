# time-13: a tracker that had lost the origin kept deadlines from being reported

**Found by** an independent tester of the promises.

**How it showed.** An origin's public side was cut off for 20 s and 45 s, while its encoder went on. Its viewers said `off_air`, reported nothing, and gave 288 skips up to 37 s late. That broke B2 of [the promises](../docs/promises.md).

**Cause.** A lone tracker put a fresh time to the last segment that it had heard of. A viewer took that for proof that nothing had been made, and no deadline in a pause is reported.

**Mend.** An Introduction says for how long the tracker has not heard from the origin, and the viewer dates the word by that. So it says `no_signal`, and reports each deadline as `missed`.
An origin whose process ends hangs up between two pings. The tracker's word then stays fresh, and viewers say `off_air` as before.
Keeping `off_air` in both cases and adding `missed` lines was tried first. It left a viewer with no picture that did not say `queued`, and had it say two things that disagree.

**Tests.** `TestDeadlinesAreReportedWhileTheOriginIsCutOffFromItsTracker`, `TestAnAnswerSaysForHowLongTheOriginHasNotBeenHeardUnlessItHungUp`.

**Cost.** If the origin is frozen, or its machine loses its power, viewers say `no_signal` where they said `off_air`. A tracker sees the same silence as in a cut.

**Open.** An origin that dies, and starts again where the tracker cannot hear it, still seems dead. Nothing reaches the tracker that differs from an origin that stays dead, where V5 wants `off_air`.
Letting the word wear off would only move the fault. `TestATrackerDoesNotVouchForAPauseOfAnOriginThatRestartedBehindACut` is expected to fail.
