# group-12: a restarted group answered without a confirmed order

An independent test with faulty disks found it. For up to 0.1 s, members answered before the new leader's first commit had applied the end of their logs.

**Fix.** See [Fresh reads](../fresh-reads.md).

**Test.** `TestAGroupThatIsBackFromAPowerCutGivesNoOldProgramme`.
