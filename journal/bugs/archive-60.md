# archive-60: a member with no archive retired one that had the only copy

**Found** by reading.

**Cause.** The check went by the limit of the member that was asked. It also took a member that did not answer for one that held nothing, and another's ledger for a lasting copy.

**Fix.** Each member says whether it has an archive, and only those count, on either side. One that is running must answer.

**Test:** `TestAMemberWithNoArchiveRetiresNoneThatHasTheOnlyOne`.
