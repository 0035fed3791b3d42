# group-15: a leader whose disk slowed by degrees kept the lead

An independent test with faulty disks found it. Viewers played 25% to 78%. The leader compared each save only with its own last, and chose its heir blindly.

**Fix.** See [What makes a member count](../fit-members.md).

**Test.** `TestALeaderWhoseDiskSlowsByDegreesHandsOverToTheQuickest`.
