# group-14: with no majority that could save, the leader was healthy and blamed the encoder

An independent test with faulty disks found it. Beacons said that a member was running, whatever its disk did.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestMembersThatCannotSaveAreNoMajority`.
