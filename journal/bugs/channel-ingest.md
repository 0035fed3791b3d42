# channel-ingest: the origin refused the ladder that it had advised

**Found** by an independent test of the servers. The encoder exited for good. Adding two idle channels stopped one with fixed rates in the same way.

**Cause.** The ingest held a ladder to the channel's sure part of the upload, while the advice went by what it had borrowed.

**Fix.** One rule, `Config.Takes`, serves the ingest, the start and the doctor. A ladder passes if the whole upload carries one copy, or if it is within `most_kbps`, since another member, or this one before a restart, may have advised it.

**Cost.** A fixed ladder that is over its channel's part loses its top layers while the others are busy. So does one that is over the upload but within a larger `most_kbps`.

**Test:** `TestTheOriginTakesEveryLadderThatItHasAdvised`, `TestAddingIdleChannelsStopsNoEncoder`.
