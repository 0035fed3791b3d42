# base-400: watchers gave up their places to a crowd that could never have had them

**Found by** an independent test of the base, on real processes: 60 who shared nothing cost 8 of 30 watchers the picture for half a minute.
The cause and the fix are in [Lateness and places](../lateness-and-places.md). What is left of it is part of [base-6](base-6.md).
**Tests.** `TestSimulatedCrowdOfTwiceTheAudiencePutsFewWatchersOut`, `TestACrowdOnStandbyTakesNoPlaceFromThoseWhoAreServedInTime`.
