# relay-7: a viewer at a relay was slow to come back after a long outage

**Found by** the independent check of the promises.

**How it showed.** After the origin had been down for longer than the delay, a viewer with no UDP took 3 s to get its relay back. It lost two to four segments that the mesh played, and reported some of those skips up to 1.8 s late.

**Cause.** A relay that lacked the stream hung up, so that its children would try another. When all did, a viewer rested for up to 6 s between rounds, and nothing told it that they were well again.

**Mend.** Such a relay answers a newcomer with an empty Refusal, keeps the socket, and invites it as soon as it has the stream. The viewer still tries the others first, and waits only if none has a place or a queue.
Shorter rests would have cost a relay thousands of handshakes a second.

**Tests.** `TestItHasItsRelayBackAsSoonAsTheOriginIs`, `TestItWaitsAtARelayWithoutTheStreamOnlyIfNoOtherHasIt`, `TestARelayInvitesThoseItPutOffAsSoonAsItHasTheStream`,
`TestARelayWithoutTheStreamKeepsOnlySoManySocketsAndAnswersEachOnce`.
With real processes and outages of 9, 12 and 20 s, two such viewers had a relay again within 1.3 s. Each lost one segment that the mesh played, which was signed a second before it was due.
The run that first showed the bug held when it was repeated once, on quieter cores: the relay was back 0.4 s after the origin.

**Cost.** In an outage a relay keeps as many idle sockets as it has places, and 1,000 more. The source that has most gives way (`TestOneSourceCannotTakeEverySocketAtARelayWithoutTheStream`). A viewer that waits at one relay looks at the others only every 4 to 12 s,
so if one is dead as well, the origin may return while it spends 2 s on that. Skips that a backlog makes late for everyone are [time-3](time-3.md).
