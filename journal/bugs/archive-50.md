# archive-50: an export said "no holes" across a pause shorter than a segment

**Found by** an independent test of the ledger. With segments of 4 s, a restart of the encoder cost 3 s of the match.

**Cause.** The report allowed due times a whole segment of slack, where the timetable has a five-hundredth.

**Fix.** It allows only that. **Test.** `TestAPauseThatIsShorterThanASegmentIsAHole`.
