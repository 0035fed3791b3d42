# orders-only-copy: `group retire` gave up the only copy of old matches

**Found** by an independent test of the operator's tools. One member had a large `archive_gb`. It was retired before a second large one had
copied anything, or at once if another member had `archive_gb = 0`.

**Cause.** The members that were staying were added together. What a small one had dropped was excused by the largest one's limit, and a limit of 0 is sent as the largest.

**Fix.** Each is asked by its own limit. Video is excused only if a member with at least as much room as the one that is going has dropped it.

**Cost.** None.

**Test:** `TestWhatOneSmallArchiveHasDroppedIsStillMissedWhateverTheOthersLimits`.
