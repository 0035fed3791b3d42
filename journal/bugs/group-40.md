# group-40: A group that 0.3 prepared never began

**Found** by an independent test of upgrades.

**Cause.** Its file `begin` has no record of its birth, and so was taken for a copy.

**Fix.** Such a file counts unless it was made after it was last written, which shows on Linux. A copy that does not keep times passes, as it did in 0.3.

**Test:** `TestAGroupThatRelease03PreparedBeginsUnlessItsFolderIsACopy`.
