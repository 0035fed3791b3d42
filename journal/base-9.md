# base-9: A small origin's tracker is slow to let a crowd in

**Found by** the independent review of f5c650e.

**Open**, but smaller. An origin of 1.2 Mbps keeps 65 of 150 newcomers waiting for over 10 s, and the last for 20 s. It was 85, and 32 s. With 0.93 Mbps and 288 slow viewers, most have no picture for over a minute, and a segment can go unreported (K17).

An origin of 0.95 Mbps with 143 viewers also misses the base after relief has come (the explorer's seed 6400108).

**Cause.** Introductions and handshakes share the uplink with the video: see [small origins](small-origins.md). The first tracker has 54 kB/s. Half of that went on relaying handshakes, mostly the invitations of viewers who were already watching.
A quarter goes on the census's Hellos and their pings. The second has 17 kB/s, since its seeding sends four manifests a second to each child, and 288 TLS handshakes alone take 54 s of that. A tracker on another machine avoids both.

The unreported segment is no fault of its own. Nine Hellos in ten go unanswered, and a viewer gets no frame from anyone for over a minute. It reports each deadline
on time as `missed`, but has no word from which to number the skips.

**Mended in part.** A busy tracker gives no contacts to a viewer that has parents. Such a viewer now invites no stranger on that answer, and forgets those whom it could reach only through that tracker.

**Not tried.** Putting off the census during a surge, and giving a newcomer one contact. The first case would need both: its 150 visits, with one contact each, take 10 s of the tracker's upload. The second needs cheaper visits.

**Tests.** `TestABusyTrackerIsAskedToRelayNoInvitations`. `TestSimulatedSmallOriginLetsACrowdIn` and `TestSimulatedSmallOriginRecoversFromACrowd` are expected to fail.
