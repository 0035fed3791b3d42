# held-not-played: a viewer that had lost its place skipped bases that it held

**Found by** the same tally as [false-start](false-start.md).

**Cause.** Such a viewer needed a safe start again, and dropped every base that was not whole when it was queued. A newcomer counted a base that it held, but might not start with, as a miss.

**Mend.** After a first picture, every whole base is played. A watcher that is queued finishes, on standby, those that are well under way. A base that is held is no miss.

**Tests.** `TestAViewerThatHasHadAPicturePlaysEveryBaseThatItHolds`, `TestABaseThatANewcomerHoldsAndMayNotStartWithIsNoMiss`, `TestAWatcherThatIsQueuedFinishesTheBasesThatAreWellUnderWay`.

**Cost.** The picture can come and go while a viewer waits. By itself this cut the segments lost by 17 to 30% in `tight-mesh/cover-1.0`, `cover-1.15`, `cover-1.25` and `thin-stream`, on three seeds each.
