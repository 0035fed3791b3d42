# base-12: Stray skips of real viewers on a busy machine

**Open, and not traced.** It has no test, since it has not been reproduced in virtual time. Nothing was tried.

**Showed.** Of 100 real viewers at a cover of 8.5, on a machine that was 73% busy, one of 22.8 Mbps missed two segments, and so was under 99%. At 77% busy the same viewer,
which had 93 children, skipped one between pictures of five layers. At 44% nobody skipped. [The results](../docs/results.md#what-the-mends-of-020-cost) have the three runs.

**Cause, by guess.** That process was the busiest, and handed other segments over up to 174 ms after it meant to. At 250 ms a segment is past due, and since
[time-8](time-8.md) it is then skipped, where it used to be played late. But the skip came at the very deadline, as that of a missing block would.

[The check of the promises](../results/promises.md), also on busy cores, saw a few viewers skip once or twice just after their first picture, at a relay or on leaving the queue. That may be another bug.

**Mended: just let in at a relay.** A first picture waits for a start on the next base, but that wait ran out a delay after the viewer came, which it had spent in the relay's queue. It now counts from when it is given a place (`Peer.Seat`).
`TestAViewerLetInFromARelaysQueueDoesNotSkipAfterItsFirstPicture` showed it in virtual time, with a narrow download.
