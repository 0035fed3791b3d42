# summary-9: A minute was short if no one member heard all of it

**Found** by reading, as new-5. It took a member that was cut off and then restarted, a cut of over ten minutes, or members that were each down for a different part of one minute.

**Cause.** Members keep only sums, and take the largest count of each minute. Two sums cannot be joined without knowing which reports they share.

**Fix.** No report is left with a minority, and every majority has a member whose count is whole.

- A member that is not serving takes no reports, and says so. Its viewers keep them for another tracker.
- It needs a second to notice. Each viewer already repeats its last report with the next, and any member that lacks that one now takes it. That also closes [summary-21](summary-21.md)'s first 1.5 s.
- Each member hands another, when that is back, the reports that it missed. Before, only a minority handed its own to the majority.
- Relays' reports are matched by the relay's uptime, since members hear different ones.

A guess at a viewer that had gone used to be subtracted from its real report. Once members that had been cut off were completed too, that made a summary 0.1 to 1.1% too high, so the guess is now taken back.

**Not built.** A count for each member that first heard a report would count twice one that is told to both sides of a cut. Saving each report until every member has it would keep one viewer's figures on disk.

**Cost.** Members send each other about 30 bytes more for each report. While one is away, the others hold ten minutes of reports in memory, which is about 45 MB for a full panel.

**Test:** `TestMembersThatEachMissPartOfAMinuteHaveAllOfItBetweenThem`.
