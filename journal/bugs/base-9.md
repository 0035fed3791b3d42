# base-9: A small origin's tracker is slow to let a crowd in

**Found by** the independent review of f5c650e.

**Open**, but smaller. An origin of 1.2 Mbps keeps 58 of 150 newcomers waiting for over 10 s, and the last for 19 s. It was 85, and 32 s. With 0.93 Mbps and 288 slow viewers, most have no picture for over a minute. Segments went unreported there (K17), which is now rare.

An origin of 0.95 Mbps with 143 viewers also misses the base after relief has come (the explorer's seed 6400108). Of 18 runs of that scenario, 3 failed at 283d2bc, 9 at e40b73a, and 7 after [base-10](base-10.md)'s latest mends.
So it may have got worse, and why is not known.

**Cause.** Introductions and handshakes share the uplink with the video: see [small origins](../small-origins.md). The first tracker has 54 kB/s. Half of that went on relaying handshakes, mostly the invitations of viewers who were already watching.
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
| and the gate lets in more arrivals, the more are waiting to write | 0 of 24, but with an eighth of the efficiency, and so not kept then |
| a viewer waits ten times as long as its last answer took | 16 of 30; with fewer children, 5 of 24 |
| fewer children, and any message from the tracker does for a pong | 8 of 24 |

## The tracker's upload, counted

Message by message, the first tracker spent half of its upload on relaying handshakes, and let in six viewers a second where it could have had fifteen. All figures are simulated.

| cause | mend |
| --- | --- |
| A surge was told by the arrivals that got in. The gate kept those few, so each was given twelve contacts, whose handshakes kept the gate shut. | Every Hello comes out of the budget first. |
| A viewer whose handshakes were waiting said that it was stranded, and was given three more contacts each time. | Beyond a tenth of the budget, those who ask again get one. |
| The gate let in one arrival for each round of those already in, so ever fewer. | It lets in one more for each 32 in the round. |
| A viewer dropped a parent that served badly even if it had no other, and with it the manifests that number its skips. | It keeps the last that it hears. |

| on seeds that were not tuned on | before | after |
| --- | --- | --- |
| 1000621: runs with an unreported segment, of 18 | 6 | 0 |
| and viewers who numbered a skip over 30 s late | 13 | 2 |
| and the base on time | 0.10 | 0.06 |

On the first 24 trials from 7,100,001 with 130 viewers and an origin under 2 Mbps, which were used to compare the options, about 10 fail where 13 did, and the base on time rose from 0.86 to 0.89.

**The cost** is in that last row: the wider gate makes handshakes wait longer. One more for each 16 left no skip 30 s late, but cost 1000596 a quarter of its base.
In a surge, a stranded viewer's one contact is never an elder.

| also tried | result |
| --- | --- |
| no contact at all for one that asks again | better in one scenario, but a flood could then keep the stranded from any |
| one or two contacts for a newcomer | the last of the 150 waits 14 or 17 s; one contact did badly in [small origins](../small-origins.md) |
| no ping after a Hello; no census in a surge | about a second less each |
| those two, with one contact, and no second try through the tracker | 12 s, and still two viewers under 99% |
| a viewer with no parent asks every 0.7 s | no gain beyond chance |

**What cannot be mended here.** A visit costs 3,190 bytes of TLS before the tracker knows who it is. So 150 take 9 s of the 54 kB/s that an origin of 1.2 Mbps can spare, with no Hello answered, and a larger crowd takes
longer than any promise allows. For the same reason no order can put first the viewer who owes skips. Without word it cannot tell a pause from a skip, so it reports each deadline as `missed`, as if it were cut off.

**Not tried.** Keeping the key to TLS tickets across a restart, which would make a return a third as dear.

**Tests.** `TestABusyTrackerIsAskedToRelayNoInvitations`, `TestASmallOriginWithShortSegmentsKeepsOnlyTheChildrenThatItCanAfford`, `TestTheHellosOfItsAudienceLeaveASmallHostLessForNewcomers`,
`TestACrowdThatAsksAgainIsGivenOneContactEach`, `TestThoseWhoAreInLeaveArrivalsAShareOfASlowUpload`, `TestAViewerKeepsTheLastParentThatItHearsUntilItHasAnother`.
`TestSimulatedSmallOriginLetsACrowdIn` and `TestSimulatedSmallOriginRecoversFromACrowd` are expected to fail.
