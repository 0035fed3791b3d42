# summary-3: Growing a group lost part of a minute

**Found** by an independent test of the guide's steps.

**Cause.** A member went on only from a count that had its own address in it, and a single origin has none.

**Fix.** Counts no longer say whose they are. A member goes on from whatever its disk had, and takes that into memory before another's count replaces it.

**Tests:** `TestTheCountOutlivesARestartAndAMembersAbsence`. A clerk now has no address that could change.

**Cost.** None.
