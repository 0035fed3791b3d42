# feed-7: a held-up request or a stall left the broadcast behind live

**Found by** the independent review of f5c650e.

**How it showed.** A standby's request that had waited in a frozen origin's buffers moved the timetable. A stall of 5 s took 42 minutes to regain.

**Cause.** Only the feed that had the floor was asked for a fresh age. After a stall, all of the late video was queued for its turn.

**Mend.** Any feed is asked. The encoder drops a segment that is told to wait while a newer one is ready.

**Tests.** `TestStandbysHeldUpRequestDoesNotMoveTheTimetable`, `TestALiveFeedThatStallsAndCatchesUpIsSoonLiveAgain`.

**Cost.** About as much video is dropped as the stall lasted. The last second or two is still regained at 2 ms a second.
