# summary-41: a broadcast whose list of matches was lost was summed up by its first, with no word

**Found by** an independent test of the operator's tools, with a ledger that had been deleted under 0.3.

**Cause.** Counts are filed by a match's first segment.

**Fix.** The summary says that only the first match is counted. The other matches' files are kept, but are not added in. **Test.** `TestASummaryIsDoubtedIfTheListOfMatchesIsLost`.
