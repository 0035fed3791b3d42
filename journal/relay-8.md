# relay-8: a viewer in a relay's queue skips two before it says `queued`

**Open.** One of two relays froze, and its viewer with no UDP lost two segments while it said `playing`. It seemed not to reach the healthy relay. The record shows that it did, within 3 s, but that relay had six places and six children.
So it was rightly in the queue, and its diagnosis said that every relay was full. The pause in the feed had no part in it. A viewer that [lost its place](relay-9.md) did the same.

**Cause.** The state is the peer's, which knows nothing of relays. It takes a Dismiss for the loss of one parent, and says `not_receiving` from its third skip.

**Tried.** Nothing. The peer needs to be told that it is in a queue, and to say so once it has played what it holds.

**Test.** `TestAViewerInARelaysQueueSaysSoFromItsFirstSkip`, which is expected to fail.
