# new-16: a retired member keeps the key and the tokens (open)

**Found by** a review of the documents. **Cause.** Every member has the key that the link names.

**Why a retire cannot take it back.** Any one member can carry the broadcast on under the same link, with `group alone`, if the others are lost. So each member's disk is enough to sign for that link.
A copy of the disk from before the retire is then just what a last survivor has, and a viewer who reaches only that machine cannot tell the two apart. Subkeys do not change this: a revocation is news that such a viewer has not had.
Keys that expire would, but whoever renews them must be a majority, which ends `group alone`, or another machine whose loss ends the broadcast. This was argued, and not built.

The tokens are shared with encoders and monitoring, so changing them at a retire would stop the feed, and gain nothing against one who has the key. A new key and link shut it out for good, and `group new` then changes the tokens too.

**Test.** `TestARetiredMemberCanSignNothing` is expected to fail.
