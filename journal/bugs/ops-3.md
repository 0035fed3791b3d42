# ops-3: the score took two short dark runs for one

**Found by** the independent review of f5c650e.

**How it showed.** It reported `silently starved` of a viewer that had had pictures between two runs of six skips.

**Cause.** Segments that are left out of the score neither added to a run nor ended it.

**Mend.** A picture, or word of the queue, ends a run wherever it falls.

**Tests.** `TestPicturesInSegmentsLeftOutEndADarkRun`.
