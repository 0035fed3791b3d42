# summary-5: A member with a failed disk, or a stopped one, gave a short summary as if it were whole

**Found** by independent tests of failing disks and of the command.

**Cause.** A summary was the sum of the member's own files, and no error in saving or asking reached it.

**Fix.** What the disk has not taken is summed from memory. A summary has a sentence in `doubts` for each member that could not be asked, for figures that are unsaved, and when it is from one member's disk alone.

**Tests:** `TestAMemberWhoseDiskFailsGivesTheWholeSummaryAndSaysThatItIsUnsaved`, `TestASummarySaysWhenMembersCouldNotBeAsked`.

**Cost.** A summary waits up to 3 s for a stuck disk.
