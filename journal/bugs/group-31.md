# group-31: with full archive disks, every member that restarted stayed unwell

An independent test of the archive's fixes found it before any release. `/healthz` had begun to wait for the archive's copy, and so waited for one that could not be made.

**Fix.** A member with no room is well, and the verdict says `archive_failing`. So a `200` no longer proves that such a member has the others' video.

**Test.** It has no test of its own. The audit's plan `leaders`, whose disks are small, showed it.
