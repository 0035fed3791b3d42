# orders-only-copy: `group retire` gave up the only copy of old matches

**Found** by an independent test of the operator's tools. One member had a large `archive_gb`. It was retired before a second large one had
copied anything, or at once if another member had `archive_gb = 0`.

**Cause.** The members that were staying were added together. What a small one had dropped was excused by the largest one's limit, and a limit of 0 is sent as the largest.

**Fix.** Each is asked by its own limit. Video is excused only if a member with at least as much room as the one that is going has dropped it.

A reader found two more ways past the guard. A member that had yet to scan its archive listed it as if it would not be kept, and an error in a
listing was ignored. The first is now listed like any other, and the second refuses.

**Cost.** A member with a folder that it cannot read must be stopped before it is retired.

**Tests:** `TestWhatOneSmallArchiveHasDroppedIsStillMissedWhateverTheOthersLimits`, `TestAMemberIsNotRetiredUntilItsWholeArchiveHasBeenRead`.
