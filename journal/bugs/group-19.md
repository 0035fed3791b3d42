# group-19: a member that had missed a change of ladder could not start

An independent test of restores found it. It judged its settings by its own stale disk.

**Fix.** Only the disk of an origin that is alone now refuses a start.

**Test.** `TestAMemberWhoseDiskHasAnotherLadderStarts`.
