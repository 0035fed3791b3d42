# archive-10: a short export said "no holes"

**Found by:** an independent test of real processes: with `--broadcast`, with `--data`, and with a member down.

**Cause:** Errors of listing were dropped, earlier broadcasts were read only from the local disk, and the span was whatever happened to be held.

**Fix:** The span comes from the catalogue, which also says whether there is a group. Every listing carries its doubt to the command. See [the design](../the-archive-loses-nothing.md).

**Test:** `TestAStoppedMembersExportIsCalledWholeOnlyIfItsMatchHadEnded`.
