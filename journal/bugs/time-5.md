# time-5: a step of a browser's own clock ended its picture

**Found by** the independent review of f5c650e.

**How it showed.** With its clock put forward by 1.2 s, a viewer skipped 600 segments of 600 beside healthy parents.

**Cause.** A browser cannot tell that step from sleep. Each link's shortest delay had been measured on the old clock, so every frame seemed to have
queued, and the viewer throttled its own download.

**Mend.** A gap of over a second between two calls of the viewer makes it measure those delays afresh, and ask for the time at once. For up to 2 s it
holds back skips, which the answer may show not to be due, but never past a segment that it can still play.

**Tests.** `TestAViewerWhoseClockIsPutForwardKeepsItsPicture`, `TestAViewerWhoseClockIsPutForwardGoesOnFetchingThoughNoTrackerAnswers`,
`TestAnAnswerTooSlowToShowAJumpDoesNotRuleOneOut`.

**Cost, and what is left.** A Hello after each freeze. The skips of a sleep are reported up to 2 s later, but [no longer those of a wait for the processor](time-30.md). Until a tracker answers, the viewer must take the
step for sleep, and so plays that much early, or skips if the step is most of the delay. The page does so only after those 2 s: it holds back pictures too.
