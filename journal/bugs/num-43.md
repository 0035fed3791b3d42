# num-43: a backlog that nobody wanted kept a standby out, and viewers dark

**Found by** a model's independent test of the mend to [num-40](num-40.md), which caused it.

**How it showed.** The first encoder's line carried 1.7 times its feed, and the standby's was fast. The disk was lost, and the origin came back after 45 s. The picture returned 74 s after that, twice in two. It had taken 10 s.

**Cause.** The first encoder now keeps its turn while its backlog is passed over. It carried each of those segments twice, for a `428` and a `410`, and dropped none, since [an outage's segments are owed](num-22.md).

**Mend.** They are owed no longer once three in a row have been passed over since the origin's return. A takeover passes over fewer, unless the other encoder has shown them. If the line is fast, nothing is dropped.

**Tests.** `TestABacklogThatIsBeingPassedOverDoesNotHoldUpLiveSegments`, `TestABacklogIsStillOwedIfOnlyItsStartIsPassedOver`.

**Cost.** The same case now takes 15 s (real, twice). It also dropped video that nobody had shown: [num-44](num-44.md).
