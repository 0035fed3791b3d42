# ops-11: an upgrade between two builds of 0.2 left a gap

**Found by** a model's independent test of the operator's tools.

**How it showed.** An origin of 283d2bc was stopped cleanly after number 8, and a later build went on with 12.

**Cause.** The record's format had changed, and one that cannot be read is taken for a copy's. Its digest has since changed it again.

**Mend.** Both older forms are read. They have no digest, so one counts only if it is just what a whole disk would have had for its newest segment.

**Test.** `TestAnEarlierBuildsRecordIsBelievedIfTheSegmentsBearItOut`.

**Left.** An earlier build cannot read the new form, so going back leaves a gap, and the changelog says so. So does an upgrade on a file system that has no times of birth, whose files are now told apart in another way.
