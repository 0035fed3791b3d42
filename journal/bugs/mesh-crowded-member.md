# mesh-crowded-member: viewers stayed on a crowded member for ever

**Found** by the fault explorer, at seed 61000305. After a restart, six of eight viewers were on one member, with 0.64 of a base each, and the other two members had one child each.

**Cause.** Nobody ever left a member that was alive.

**A first fix.** In a group, a child that is skipping, and has most of a tight supply from its member, tries the next. They go by chance, or all would crowd that one.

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

**Tried, and undone** (92c4f43f, ead19de1). A member that would take a child tells the others, four times a second, what share it would have there (a Vacancy). A busy member whose own share is under two thirds of that
hangs up on a quarter of its surplus each second, latest first, and they try each member in turn, as after a crash. The wait doubles while none arrives.

**That caused a bug,** which an independent test found on real processes. With one member's UDP blocked to viewers, children were sent to it: 200 skips in 1,136 segments, where there had been none.
A handshake that has been answered, and cannot finish, seems to keep a child from the other members for 10 s or more.

| simulated; the last column is that test, one run each | `group/crowded-member`: base on time, 24 seeds | skips |
| --- | --- | --- |
| only the viewer's own move | 96.5% | 0 |
| only vacancies | 98.0% | 200 |
| only those of members that have a child | 90.4% | 0 |
| that, and the viewer's own move | 97.1% | 26: a child probably tried the blocked member on its way |
| **that, and no child is sent on while any member has none** | 97.0% | 0 |

So most of the gain had to be given back. Over six fresh runs each of 80000220, 80000259 and 80000380, the last of these missed 158, 474 and 548 bases, against 313, 559 and 746. All of those scenarios still fail.

A second independent test then found 7 to 13% of segments skipped if just one viewer could reach the blocked member. That is worse than the bug, for a gain of half a point, so vacancies were taken out.

**Open.** An empty member stays idle until a visitor is referred to it, or a skipping viewer tries it. If a dial through another tracker replaced a handshake that is stuck, vacancies alone might be safe.

**Test:** `TestAChildThatAMemberStarvesTriesAnother`.
