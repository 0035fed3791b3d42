# relay-8: a viewer in a relay's queue skipped two before it said `queued`

**Found by** the independent check of the promises.

**How it showed.** One of two relays froze, and the other was full. Its viewer lost two segments while it said `playing`.

**Cause.** The state is the peer's, which knew nothing of relays. It took a Dismiss for the loss of one parent.

**Mend.** The fall-back tells the peer while the relays are full (`Peer.HoldOut`). It plays what it holds, and says `no_room` at its first skip.

**Test.** `TestAViewerInARelaysQueueSaysSoFromItsFirstSkip`.
