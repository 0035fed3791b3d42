# group-20: a retired machine's log replaced that of a group which had lost its disks

An independent test of the group found it. Numbers were signed twice, and confirmed orders were lost. Members took the fullest log of anyone who answered, and a log that was begun again starts at term 1.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestARetiredMembersLogDoesNotRefillDisksThatWereLost` and `TestALogFromBeforeEveryDiskWasLostReplacesNoLaterOne`.
