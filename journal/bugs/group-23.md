# group-23: a member could be retired beside one that could not keep up

An independent test of the group found it. That stopped the broadcast. A member that was behind counted as running.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestNoMemberIsRetiredBesideOneThatCannotKeepUp`.
