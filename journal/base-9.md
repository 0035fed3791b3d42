# base-9: A small origin's tracker is slow to let a crowd in

**Found by** the independent review of f5c650e.

**Open**, but smaller. An origin of 1.2 Mbps keeps 65 of 150 newcomers waiting for over 10 s, and the last for 20 s. It was 85, and 32 s. With 0.93 Mbps and 288 slow viewers, most have no picture for over a minute, and a segment can go unreported (K17).

An origin of 0.95 Mbps with 143 viewers also misses the base after relief has come (the explorer's seed 6400108). Of 18 runs of that scenario, 3 failed at 283d2bc, 9 at e40b73a, and 7 after [base-10](base-10.md)'s latest mends.
So it may have got worse, and why is not known.

**Cause.** Introductions and handshakes share the uplink with the video: see [small origins](small-origins.md). The first tracker has 54 kB/s. Half of that went on relaying handshakes, mostly the invitations of viewers who were already watching.
A quarter goes on the census's Hellos and their pings. The second has 17 kB/s, since its seeding sends four manifests a second to each child, and 288 TLS handshakes alone take 54 s of that. A tracker on another machine avoids both.

The unreported segment is no fault of its own. Nine Hellos in ten go unanswered, and a viewer gets no frame from anyone for over a minute. It reports each deadline
on time as `missed`, but has no word from which to number the skips.

**Mended in part.** A busy tracker gives no contacts to a viewer that has parents. Such a viewer now invites no stranger on that answer, and forgets those whom it could reach only through that tracker.

**Mended further.** An origin kept twelve children even if their upkeep was far over its 15%, and the excess came out of the tracker's part. It now keeps what it can afford, down to six.
That matters only under 0.6 Mbps, or 1.5 with segments of 250 ms. Of 69 fresh trials with such an origin, 12 fail where 15 did. **The cost** is that fewer liars can fill its places.

| tried, on the explorer's 1000621 | runs with an unreported segment |
| --- | --- |
| nothing | 6 of 12 |
| **as few children as it can afford** | 3 of 24; 4 with base-10's mends |
| and the gate lets in more arrivals, the more are waiting to write | 0 of 24, but with an eighth of the efficiency, and so not kept |
| a viewer waits ten times as long as its last answer took | 16 of 30; with fewer children, 5 of 24 |
| fewer children, and any message from the tracker does for a pong | 8 of 24 |

The gate lets in one arrival for each round of those who are already in, which is about one a second there, by lot among 120. No order can mend that for every crowd: who has had a picture
cannot be told before the handshake is paid for, and without word the viewer cannot tell a pause from a skip.

**Not tried.** Keeping the key to TLS tickets across a restart, which would make a return a third as dear. Putting off the census during a surge, and giving a newcomer one contact. The first case would need both: its 150 visits, with one contact each, take 10 s of the tracker's upload. The second needs cheaper visits.

**Tests.** `TestABusyTrackerIsAskedToRelayNoInvitations`, `TestASmallOriginWithShortSegmentsKeepsOnlyTheChildrenThatItCanAfford`. `TestSimulatedSmallOriginLetsACrowdIn` and `TestSimulatedSmallOriginRecoversFromACrowd` are expected to fail.
