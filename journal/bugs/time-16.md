# time-16: viewers reported missed deadlines while they said `off_air`

**Found by** a model's independent test of the first mend to [time-15](time-15.md).

**How it showed.** On real processes, whenever a lone tracker had lost the origin, each viewer said `off_air` and wrote a `missed` line every second. That was so after a plain crash, and for the 5 s of the recovery.
Cuts of the origin gave 288 such lines in one run, and 160 in another. In those the broadcast was going on, so `off_air` also broke V3 of [the promises](../../docs/promises.md).

**Cause.** That mend meant it, so as to keep both V5 and B2 when a cut cannot be told from a loss of power. But `off_air` says that nothing is being made, and `missed` that the viewer has no word of whether anything is.
The format of the record has always ruled out the two together. The scripted viewer checked that, and was loosened to let the mend pass.

**Mend.** That rule is gone, with its two values in the Introduction. A tracker tells a reset from a hang-up instead.

**Tests.** The scripted viewer again fails any test in which it reports a deadline while `off_air`. `TestDeadlinesAreReportedWhileTheOriginIsCutOffFromItsTracker` again wants no `off_air`.

**Cost.** The two cases that are open in [time-15](time-15.md).
