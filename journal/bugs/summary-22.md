# summary-22: Cutting off one member made every member's summary short

**Found** by an independent test of match days, on real processes.

**Cause.** Reports that had lain in the broken line were taken for new ones, and displaced their viewers' next.

**Fix.** A report whose number is behind the last is ignored.

**Test:** `TestAReportThatWasHeldUpDoesNotCutTheNextShort`.
