# channel-old-member: in a rolling upgrade, a command at a member of 0.5 was undone

**Found** by an independent test of the first fixes. A tracker that was retired at the new member, and added again at an old one, went again.

**Cause.** The old member's command has no date, so the book's retirement passed for the later.

**Fix.** The book notes each broadcast that it has seen agree with no date, and no longer asks that one to follow. If it then differs, the entry goes. Dating the command by its list's version was not chosen, since a returning channel's list gets a new version before it has heard of the retirement.

**Test:** `TestTheBookUndoesNoLaterCommandOfAnEarlierRelease`.
