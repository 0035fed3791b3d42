# group-28: doctor passed four set-ups that cannot work

An independent test of restores found it. It did not look at the archive's disk, at a folder with no ledger, at a member's folder under a lone origin's settings, or at a group that had shrunk to one. It also looked for the running origin's user on files that only 0.2 wrote.

**Fix.** It checks each.

**Test.** `TestTheArchivesDiskMustHaveRoomForAMatch`, `TestCheckKnowsAFolderWithNoTraceOfItsBroadcast` and `TestCheckRefusesAMembersFolderWithALoneOriginsSettings`.
