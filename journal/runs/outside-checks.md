# The promises, tried from outside

Three independent tests, written by models, ran the unchanged programs of 47688dc1 as separate processes. "Held" mostly means one run. Each break showed at least twice, and not with its trigger left out.
Those have their entries in [the bugs](../bugs/README.md).

| part | held | broke | not tried |
| --- | --- | --- | --- |
| The group, by one record of every request | Five members and a standby encoder under 32 overlapping faults. Failovers in a tight mesh, with none of 7,530 bases missed. About 35 changes of members, raced with faults. Receipts after a lost disk. | 13 ways, the worst with a retired member beside lost disks | An encoder of 0.2, the members' proof of the key, a disk image, rival origins, and real power cuts |
| Viewers, relays and tickets | A relay's places, dips and counters. Tickets, sessions and `until`. A relay that forges video. The page's consent, limits and policy. Recordings. Dead trackers. | 15 ways, the worst a ticket that was never renewed | A false server that borrows a ticket, full trackers, `--rewind-mb`, hidden tabs, and a refused layer |
| The operator's tools and the ingest | Own certificates, settings, and upgrades under 25 kills. Repeats, tokens, and full and frozen disks. The programme's limits. The admin token. The metrics. | 19 ways, three of which signed numbers twice | The README's commands, Compose, and the package |

Four more tests then read the fixes, and tried to break them: the archive and summaries; the ledger and orders; the feed and relays; and the screens and the mesh.
The one of the ledger found no gap, reuse, stale answer, or lost or doubled order in 131 random faults. What they did break is among the bugs too.
A fifth tried the mesh's fixes, which had come too late for the fourth.

Three more ran the programs of 5579cc4d, for about an hour each.

| part | held | broke | not tried |
| --- | --- | --- | --- |
| The ledger, by ten records of every request | One, three and five members, with power cuts on loop devices. An encoder of 0.2, the members' proof of the key, differing settings, rival origins, and segments that outlive a disk. | 12 ways, the worst a retired member that restarted as the origin | Relays, rewind, tickets, and changes of ladder |
| Clients and access | The CDN's cap, corrupt caches, hidden tabs, renewals, the quick start, `--rewind-mb`, full trackers, and the admin token. | 19 ways, twelve of them leaks | A CDN over TLS, probes, posing as a node, and the tables of limits |
| The operator's tools | The README's commands, certificates from ACME, the Compose file's commands, the lab, and files as people save them. | 12 ways, the worst a secret link that an upgrade gave out | The package's units under systemd, a proxy, and large audiences' summaries |

The second readings of the first fixes left these changed tests less strict than at 47688dc1:

| test | how |
| --- | --- |
| The page's size | Its limits rose by 2%. |
| The phone held sideways | Its viewer has already agreed to share. |
| A playlist's missed end | The relay is given the missing segments. The other case is [relay-216](../bugs/relay-216.md). |
| The origin's counts of skips | [A stall of the whole process](../bugs/test-22.md) excuses one. |
| The audit's groups | A member that lost its disk has 60 s more to copy the archive. Those on small disks have no archive, because of [archive-22](../bugs/archive-22.md). |

Three tests read and tried the second fixes: access and the edge, the ledger, and the feed and mesh. They found 21 faults, 17 of them regressions. They judged these changed tests less strict:

| test | how |
| --- | --- |
| About eleven tests of restores, and the ledger's model | The operator or a viewer vouches first, since [a restored channel now waits](../bugs/order-40.md). |
| A restore onto a slow clock | The clock is put right while the origin waits. |
| A member with no room | Two others hold what it lacks, where one did. |
| A player that pauses within a chunk | It gets the rest of [a chunk that it has begun](../bugs/watch-3.md). |
| The origin's tests that hand in segments | They repeat a request once [when asked to](../bugs/test-24.md). |
| Three tests of the origin's objects | They cover the CDN's address, and not the relays' new one. |

Three more ran the programs of 2474722f. With them, each promise has been tried from outside at least in part, except the audience of 200,000. Crowds and exoduses at scale were only simulated.

| part | held | broke | not tried |
| --- | --- | --- | --- |
| One record of every request, with three and five members | No acknowledged video was lost. Relays, rewind, tickets and changes of ladder, under random faults. | 6 ways, the worst a summary that counted the next match | A single origin |
| Clients and feeds | Expiry, changes of address, embedding, recordings and the dashboard's forms. | 23 ways, most of them in the encoder's sources | RTSP, and third-party frames |
| The operator's tools | A CDN over TLS, proxies, old folders and encoders, seven kinds of restore, probes, and large audiences' summaries. | 9 ways, the worst a retired relay that came back | systemd, STUN and TURN, and most bounds of WebRTC |

Three tests then read and tried the third fixes. They found 14 faults, ten of them regressions. They judged these changed tests less strict:

| test | how |
| --- | --- |
| A tab that does not share | It is held to the promised allowance, and no longer to a tenth ([K50](../bugs/K50.md)). |
| A take-over between two clocks | It does not check for a pause. |
| `FuzzParseDASH` | A live manifest has a film's bound. |
| A film that is known by its bytes | It no longer checks that the decoder is given a mirror's copy. |
| One server's denial | It is believed once the other has been silent for 20 s. |
| Passthrough of HE-AAC | Deleted, since the manual promises the refusal. |
