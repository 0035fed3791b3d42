# summary-51: a member that returned made every summary count televisions twice

**Found by** an independent test of [summary-9](summary-9.md)'s fix, on real processes: 17 to 22% too high.

**Cause.** The member had one total from the relay for its whole absence, and spread it evenly, so a quiet minute got a busy one's share. After a restart, each minute also counted again the part that was in the other.

**Fix.** Such a total waits 15 s, in which the others hand over the relay's own reports. What a count lacks is judged slot by slot.

**Test:** `TestARelaysTotalForALongAbsenceAddsNothingToItsOwnReports`.
