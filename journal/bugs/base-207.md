# base-207: Viewers who share nothing dialled each other without end

**Found** by a benchmark, in which 300 of them took every core. It was listed as new-20.

**Cause.** A tracker named them to each other as contacts.

**Fix.** It no longer does. This is carried over from cf260e37.

**Test:** `TestViewersWhoShareNothingAreNotNamedToEachOther`, which was written without the fix and failed.
