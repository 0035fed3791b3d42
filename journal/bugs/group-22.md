# group-22: a member never caught up on a line of 1.6 times the stream

An independent test of the group found it. Its line was full of repeats of the same video.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestAMemberThatWasAwayCatchesUpOnALineWithLittleToSpare`.
