# relay-104: a rush at a relay with a small link made its first viewers skip (partly open)

**Found by** the tests of [relay-slack](../relay-slack.md), which brought it down to 3 seeds of 40, and blamed the queue's manifests for the rest.

**That was a wrong guess.** Traces of two of those seeds showed viewers who had arrived just before the rush, could not get their stock, and started with nothing in hand when their wait for it ran out. One late base was then a skip.

**Mend.** At a relay, a newcomer goes on waiting until it has one base to spare, for up to two delays. None of 200 seeds now fails. **Cost.** At such a relay, one traced viewer waited over 12 s for a picture, where it would have had one sooner and then skipped.

**Open.** Each queued viewer does ask again, and fetches manifests. A queue of thirty times what the link carries therefore costs the first viewers their places.
Asking less often would only raise that figure, since each arrival costs a handshake and an answer, and the link is finite.

**Tests.** `TestANewcomerToABusyRelayDoesNotStartWithNothingInHand`, `TestAQueueThatGrowsOnASmallLinkCostsThoseWithPlacesNothing`; and `TestAQueueOfThirtyTimesASmallLinkCostsThoseWithPlacesNothing`, which is expected to fail.
