# group-17: a clean restart beside a dead member stopped the group

An independent test of the group found it. The member could not tell its disk from an old image, so it waited for the dead one.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestMembersRestartCleanlyBesideTheDead`.
