# sec-211: a member with no archive denied video that the others had

**Found by** an independent test of the CDN, whose replay left segments out. **Cause.** `archive_gb = 0` also turned that member's rewind off.

**Mend.** In a group only `rewind_s` does that, and the member reads from the others. A group with no archive at all now serves what its ledgers hold.
Members whose `rewind_s` differs still each keep to their own, and the dashboard says that it differs.

**Test.** `TestAMemberWithNoArchiveServesTheOthersOlderVideo`.
