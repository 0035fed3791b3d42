# time-7: the last of a queue stayed queued for ever

**Found by** the independent review of f5c650e.

**How it showed.** When all but two to four queued viewers had left a full mesh, those stayed `queued` beside an idle origin.

**Cause.** A queued child of the origin founded the tide afresh only if no parent reported a supply. Queued parents do report one, but take no
samples, so each kept the others' old reading alive.

**Mend.** A queued child of the origin with no votes to go by founds the tide, whatever the rest report.

**Tests.** `TestAViewerLeftWithAnIdleOriginAndAnotherWhoIsQueuedIsLetIn`, `TestTheQueueIsLetInWhenEveryoneElseHasLeft`. The second
has the few find each other before the origin, while they read the mesh as overfull. Otherwise it passed without the mend.
