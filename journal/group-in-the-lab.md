# The lab runs the real ledger, and each member has its own part of the upload

**Decided:** `sim`, `swarm` and `explore` run `internal/ledger` and `core/member`, for one origin and for a group. Each member has a link of its own, with an equal part of the scenario's upload.
The trackers of a group ask back 200 viewers a second between them, and not each.

## The problem

The lab ran the old publisher, which took a segment in one call. A ledger is asynchronous, and a group is several origins that all answer to address 1. The lab had to show what the loss of one costs 10,000 viewers,
and runs still had to repeat to the byte.

## How it is built

| question | choice | other options |
| --- | --- | --- |
| Where do the members run? | Inside the one node that was the broadcaster, on one agenda with the encoder and the faults. | A node for each would let them run on several cores. But the engine's step is set by the shortest path, and the faults need to know who leads. |
| How is a member addressed? | A packet to or from address 1 carries the member's number. A viewer's link takes it from the tracker that passed on the answer, as a real connection does. | An address for each member would have to be translated for the core in every frame. |
| How is the one bucket shared? | In equal parts that stay fixed. | With one real bucket, survivors could use a dead member's part. But no seeder would be told of it, and no real machine has it. Fixed parts never send more than the bucket allows. Only this was built. |
| How long does a save take? | 5 ms, so that a crash can fall inside it. | At 0 ms a loss would never meet an entry that only some had saved. |
| How is a disk rolled back? | Its files are copied 30 s before, and written back. That works on a real folder too. | An exact image is possible only in memory. A member of a group does not tell the two apart. |
| When is a line of the record written? | At the first announcement, and again as each member joins `by`. | Waiting 1.5 s for `by` would lose lines when a swarm's origin is killed. |

## What the first runs showed

**The first due time was 10 ms late.** Until a group has a clock, a follower forwards a segment's age and not its time, so the hop is lost. The timetable slews back within five segments, and no viewer could tell,
but a record must be right to the millisecond. The emulated encoder therefore gives its first segment to the leader.

**Three trackers took the seeders' upload.** `rtc-failover` held at 1,000 viewers, with 0.839, and missed at 10,000. My first guess was that three seeders which do not know of each other waste copies. But with one member dead
for good, the rate played rose again. The origin's usage showed the cause: each tracker booked 200 returns a second, so viewers came back three times as often as to one origin, each time to another tracker.
Fewer copies leave the origin, blocks are later, and the tide falls. Nothing in the seeder was changed.

| `rtc-failover`, 10,000 viewers, seed 1 | trackers' part of the upload | blocks' part | efficiency | worst 10 s |
| --- | --- | --- | --- | --- |
| 200 returns a second for each member | 23.1% | 54.8% | 0.827 | 0.797 |
| 200 for the group | 18.2% | 58.2% | 0.833 | 0.800 |

Between those two runs the emulated encoder also became 100 ms slower to fail over, and a member that is cut off 400 ms slower to withdraw, to match the real ones. One origin's tracker takes 7% in `rtc-cup-final`.
What is left of the difference is probably a socket to each of three trackers for every viewer, and all of them again after a member restarts. Keeping a viewer at one tracker would save that, and was not tried.

**One viewer in 150 skipped a segment that it held.** A third tracker's answer, slowed by its handshake, widened the majority's bounds on the clock by more than the 250 ms by which a segment is handed over early.
An answer that agrees now only narrows them.

**A group is slow with a backlog.** After a power cut of all members, the encoder hands over what is not yet due one segment at a time: 45 ms each at the leader, and 65 ms through a follower. With segments of 500 ms and a delay of 9.5 s,
the live one was announced 1.3 s after the restart. That is open. Several handovers at once would mend it.

## Results

Simulated with 10,000 viewers, one run each, on the scenario's own seed unless another is named. None had a violation. `hostile`'s old figure is from 27a876b, whose core and simulator are those of 4beecc4.

| scenario | efficiency at 4beecc4 | now | worst 10 s at 4beecc4 | now | viewers under 99% now |
| --- | --- | --- | --- | --- | --- |
| `rtc-failover` | | 0.834 | | 0.798 | 0 |
| `rtc-failover`, seed 7 | | 0.837 | | 0.801 | 0 |
| `rtc-cup-final` | 0.838 | 0.838 | 0.820 | 0.822 | 0 |
| `rtc-tight` | 0.679 | 0.679 | 0.678 | 0.678 | 0 |
| `hostile` | 0.850 | 0.851 | | 0.819 | 0 |
| `rtc-outage` | 0.741 | 0.758 | 0.355 | 0.374 | 4 |

The last four were run before the mend of the clock's bounds. `rtc-outage` misses its targets of 0.80, 0.60 and nobody under 99%.
The last of those held at 4beecc4. No viewer skipped twice, but some who arrived as the 3 s outage began waited 11 to 12 s for a first picture, where only one did before. The 99th percentile of that wait rose from 9.2 s to 9.9 s. The last section has the cause.

In `rtc-failover` a segment is announced 35 or 45 ms after it is ready, and 435 to 501 ms after at the four losses of a leader. In `swarm` with 300 viewers, on real disks, that was about 70 ms, and 472 to 511 ms, with no violation and
nobody under 99%. Its efficiency there was 0.818.

`explore` failed 14 of the 120 seeds from 10,000,001. Nine of those drew a group. Three were the slow backlog, and no other had a violation. The rest missed the base or were slow to recover their quality, and were not traced.

## Newcomers whose tracker died just after it answered

The slow newcomers had not arrived during the outage, but 0.2 to 0.4 s before it. Each had its first answer, and then lost all its handshakes with the tracker.
Having been answered, it backed off to 4 s between Hellos, where one that has never been answered stops at 1.5 s. Its first Hello after the restart only showed that the old socket was dead, so it waited twice.
One that arrived at 21.6 s, in an outage from 22 to 25 s, said Hello at 24.6, 28.6 and 31.6 s, and had a picture at 33.8 s.

At 4beecc4 a newcomer with no manifest asked every 0.7 s, to find out whether the feed had paused. That covered this case too, and was removed when [a pause became a promise](a-pause-is-a-promise.md).
We also suspected the 30 s for which a failed tracker is passed over, but a lone tracker never is.

Now a viewer with no live parent and no manifest yet stops at 1.5 s too, for as long as a Hello is unanswered. One whose tracker answers backs off as before.

These runs have the network and classes of `rtc-outage` with 400 viewers, and 32 more who arrive in the second before an outage of 3 s. The figures are those newcomers' waits for a first picture.

| | seeds 1 to 6, 192 newcomers: 90th percentile, longest, number over 9 s | seeds 101 to 108, run after the choice, 256 newcomers |
| --- | --- | --- |
| 4beecc4 | 6.2 s, 8.8 s, 0 | 6.1 s, 8.0 s, 0 |
| backing off to 4 s | 7.9 s, 10.9 s, 8 | 8.8 s, 10.9 s, 19 |
| **to 1.5 s** | 6.9 s, 8.1 s, 0 | 7.0 s, 8.8 s, 0 |
| to 0.7 s | 6.1 s, 8.0 s, 0 | not run |

Asking every 0.7 s would win back the last 0.8 s at the 90th percentile. We did not choose it, because an overloaded tracker is silent too, and these newcomers would ask it twice as often. That cost was not measured.
`rtc-cup-final` at 2,000 viewers gives the same figures with and without the change.

In one run of `rtc-outage` at 10,000 viewers, nobody is now under 99%, and the 99th percentile of the wait is 9.3 s. Efficiency is 0.753 and the worst 10 s 0.341, which still miss their targets.
Both are lower than in the table of results. That run was also before the mend of the clock's bounds, so we cannot say whether either change, or chance, is the reason.
