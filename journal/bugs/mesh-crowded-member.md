# mesh-crowded-member: viewers stayed on a crowded member for ever

**Found** by the fault explorer, at seed 61000305. After a restart, six of eight viewers were on one member, with 0.64 of a base each, and the other two members had one child each.

**Cause.** Nobody ever left a member that was alive.

**A first fix,** since replaced. In a group, a child that is skipping, and has most of a tight supply from its member, tries the next. They go by chance, or all would crowd that one.

| `group/crowded-member`, 96 fresh seeds | base on time |
| --- | --- |
| before | 81.0% |
| leave under a supply of one base, within about 3 s | 94.4% |
| that, and before any skip | 95.4% |
| under 1.3 bases | 96.0% |
| under 1.3 bases, within about 1 s | 96.6% |

The last was taken, with the cover that is called tight elsewhere, 1.22. On 24 further seeds, that took the base from 79.7% to 97.1%.

A viewer moved only once it had skipped, and blindly.

**The wider cause** showed when each member's children were counted through failing trials. A tracker refers only its visitors, and a settled audience has few. So a member that came back
stayed idle: for 21 s in seed 80000375, for 15 s in 80000259, and with one child for 27 s in 80000220, beside others that had 20 to 31 and were full.

**Fix.** A member that would take a child tells the others, four times a second, what share it would have there (a Vacancy). A busy member whose own share is under two thirds of that
hangs up on a quarter of its surplus each second, latest first, and they try the next member as after a crash. The wait doubles while none arrives. The viewer's own rule is deleted.

| simulated | before | after |
| --- | --- | --- |
| `group/crowded-member`, 24 fresh seeds: base on time | 96.5% | 97.8% |
| 80000220, three runs: bases missed | 109, 16, 68 | 23, 15, 12 |
| 80000259 | 62, 141, 117 | 48, 54, 82 |
| 80000380 | 98, 85, 94 | 71, 44, 76 |

Those still fail. In a traced run of the first, the children were three, three and two within 2 s of the restart, and the misses were [the backlog's](base-205.md).

**Cost.** A child that is sent on makes a handshake, and is without the origin for that long. It may pass through another crowded member first, since it is not told where to go.
Members exchange three more bytes four times a second, which an older member ignores. It has not been run on real processes.

**Tests:** `TestACrowdedMemberSendsItsLatestChildrenOnToOneThatHasRoom`, and the two beside it.
