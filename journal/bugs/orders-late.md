# orders-late: an order that was shown as not done went on air half a minute later

**Found** by an independent test of the core. A single origin's disk hung on the entry of a `match start`. The command failed, `match list` said
`scheduled`, and the match went on air when the disk returned. A scripted test showed the same in a group whose disks all hang. That may be the
order that once acted 11 s late, which was not reproduced.

**Cause.** An order's end was checked when its entry was made, and not when that was committed. Reads were answered meanwhile.

**Fix.** An origin that is alone empties an entry whose save ends too late, and saves again before it commits. No member answers a read while
an order is in its log and undecided, and a leader that has one confirms no other member's read.

**Still open.** A group cannot simply take an entry back: its leader may have seen a majority save it, confirmed it, and failed. That was taken for a proof, and is not one.
It holds if the saves were in time and the answers were lost. But a member whose own save ended late knows that it helped to confirm nothing, and a majority of such members
could void the order. They would have to save that, and tell each new leader, and releases 0.4 and 0.5 would read the same log otherwise. That has not been built.

An origin that is alone, and dies between its two saves, cannot tell at its next start that it had not confirmed the order. Nobody has been shown otherwise.

**Cost.** A read that meets an order waits for its commit. If the disk fails on that very entry, the member refuses reads until it works again.

**Test:** `TestAnOrderThatMeetsAHungDiskIsNeverShownAsNotDoneAndThenDone`.
