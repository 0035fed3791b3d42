# group-18: one member's wrong delay kept the other two down

An independent test of the group found it. Members exchanged no settings. The leader's went into the log, and the others refused that log at their next start.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestAMemberWithAnotherDelayIsRefusedByNameAndStopsNobody`.
