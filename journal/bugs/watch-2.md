# watch-2: `watch` exited at an empty layer, and after a long sleep

**Found by** the independent review of f5c650e.

**Showed.** One empty upper layer ended it, and so did 4.5 hours of sleep.

**Cause.** Only the top layer was tried. And the skips of a sleep all come at once, which overran a queue of fixed length.

**Mended.** It plays, and reports, the highest layer that is video. The queue takes any burst, and is given up only if it has been overfull for a minute.

**Tests.** `TestWatchOutlivesAnEmptyUpperLayer`, `TestAViewerThatHasSleptForFiveHoursCarriesOn`.
