# time-4: a congested viewer skipped video that had not been made

**Found by** the independent review of f5c650e.

**How it showed.** In a pause that it did not hear of, it skipped up to a minute of what followed, and never played it. One parent of four could bring
that about.

**Cause.** To keep its skips on time, a viewer with signs of congestion skipped on trust.

**Mend.** With [time-3](time-3.md) mended, nothing needs skipping on trust. That rule is deleted, and so is all that weighed the signs.

**Tests.** `TestAPauseCostsACongestedViewerNothing`, `TestOneParentOfFourCannotMakeAViewerSkipWhatIsYetToBeMade`.
