# time-10: dead trackers let word of a pause go stale

**Found by** the independent check of the promises.

**How it showed.** With the origin down and a lone tracker up, viewers went from `off_air` to `no_signal` and back, and reported deadlines as `missed`.
With three trackers of which one lived, that happened five times a minute.

**Cause.** Only the first Hello to go unanswered was repeated soon. A second dead tracker, or a report to the dead census, cost another wait
of up to 4 s, and word lasts a delay. Each report also began the turns again.

**Mend.** While a manifest is overdue, an unanswered Hello is soon followed by one to the next tracker, until all have had one. A report leaves the turns alone.

**Test.** `TestDeadTrackersDoNotLetWordOfAPauseGoStaleWhileOneAnswers`.

**Cost.** In such an outage each viewer asks the living tracker about every 4 s, however many are dead. It used to ask less often.
