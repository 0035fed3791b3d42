# Admission control

**Superseded** by [places](places.md).

**Decided.** No server keeps the queue. Each viewer reads the cover from the supply behind its own links, and queues itself if the mesh is full.
Queued viewers pass on base blocks, and so make room. Whoever has a picture is not turned away, and a viewer believes parents who all say that there
is room. All figures are simulated. The rules for entering and leaving the queue are superseded in part by [base-6](bugs/base-6.md).

**Problem.** Without admission, an audience that cannot carry the base loses it all together. In `overload` the audience doubles in 30 s and the cover
falls by a hundredth each second, so the decision must be right to a few hundredths within seconds, and those already watching must not notice.

| signal | verdict |
| --- | --- |
| The tracker's count of joins and claims | Not built. It never sees a crash, a running mesh must do without it, and 100,000 queued viewers cannot all poll it. |
| Spare upload, by gossip (41f8d2b) | It read 0.00 for half a minute after any backlog, and 0.10 otherwise, at the same true cover. |
| Lateness | It comes too late. At 200,000 an overfull mesh ran down its buffer for 30 s before the first miss. |
| **The supply behind one's links** (ec89b07) | Within 1.5% of the truth at rest, and independent of load. It reads 3 to 4% low during a rush, since newcomers take links before they give any. |

**Queued viewers help.** One that fetches a quarter of the base and passes each block on several times lifts `overload` at 2,000 from 0.721 to 0.761.
At first helpers replaced a real parent and counted at 60% of their upload; they gave a third of that, and the mesh over-admitted. They are now extra
parents, counted by what they have been seen to give.

| what failed | how |
| --- | --- |
| A sharp threshold for queued viewers | A third of the queue came in at once, before the cover could show it |
| Going back for older segments on leaving the queue | They started sooner, fell behind and were queued again |
| Shedding on any skip | A spell in the queue counted as skips, so the viewer left again, for ever |
| Always queueing after six dark segments | When the fault was upstream everyone did, and the mesh took itself apart |
| No offers for the origin's queued children, who kept their places | 16,860 viewers under 99%. They now lose their places (ceeaea0) |

## The threshold

These thresholds are release 0.1's, and are superseded [below](#on-webrtc), where the cover is counted after overhead. The margin depends on size,
since a block needs more doublings: the first row had passed at 3,000. `overload`, at 200,000:

| newcomers let in above a cover of | commit | efficiency | under 99% | evicted | `base-only`: under 99% |
| --- | --- | --- | --- | --- | --- |
| 1.20 | c717c28 | 0.653 | 229,516 | 19,445 | 19 |
| **1.22**, with helpers that keep working when the mesh is late, and four times the seeds | d136eb6 | 0.727 | 15 | 97 | 11 |
| 1.235 | d136eb6, with three constants changed | 0.708 | 320 | 195 | 110 |
| 1.22, and straight in at 1.25 | 9a6e759 | | 17 | 121 | 3 |

A wider margin is not safer: it queues people at a true cover over 1.25, where they are owed the base. After the fixes below and [a quicker
mesh](ablation.md), **1.20** carried 315,000 viewers, and gave 0.731 against 1.22's 0.707 on a smaller stand-in. [The lowest
cover](runs/admission.md#the-lowest-cover) with nobody queued was then 1.31, and [later 1.26](runs/release-0.1.md#the-lowest-cover). In a
tight mesh the first picture takes 8 s, since there is no upload for catching up.

## Bugs that need 100,000 viewers to show

**A wrong guess** blamed the last row's misses on the error of the reading, and planned a better one from the tracker. But traces showed the readings
within 2% of their median, from the 1st to the 99th percentile. That was never built.

| what the trace showed | cause | fix |
| --- | --- | --- |
| A newcomer's first reading was 0.39, with every parent saying 1.3. | The tracker had referred it to the origin, which answered first. So it took itself for the first viewer, and founded a tide of its own. | It hears out those that it has dialled (ba1971f). |
| All through the ramp, the median read 1.24 against a true 1.30. | A newcomer takes links two seconds before it gives any. | A parent counts what its childless children promise, up to the supply each, so that a liar can only make itself average (ba1971f). The median became 1.26, and newcomers' own 1.29. |
| A first picture, then a skip a second later, then the queue. This was every eviction that we looked at. | The wait for a safe start ran from joining, so it had run out for anyone back from the queue, or kept waiting by the tracker. | One that was queued waits until three segments are whole, however long that takes (695f3ce). |
| Let in, and still on four parents five seconds later. | It had spent its allowance of handshakes on children to help. | It saves six (695f3ce). |
| A 300 kbit/s phone that believed in 150, then 75. | Silence from children halved the estimate after 1.5 s, but a child may sit on a receipt for 2. | Three seconds (2c4218d). |
| The same few hundred viewers in and out of the queue for half a minute. | One that had ever had a picture went back for eight old segments, fell behind and gave up. | It does not (f9c80d0). |
| One phone in 400,000 missed three segments on leaving the queue. | As a [poor newcomer](flash-crowds.md) it lost every tie, and was too light ever to step back. | The light do not defer once they have a picture (12f3baa). |

[The runs](runs/admission.md) include a parent or two more for thin links, which lost, and four variants that this work made worse.

## The opening swing

The first 25 s of a steep ramp into a tight mesh swing with a period of about 11 s: half the audience queues itself, the reading overshoots, and all
come back. Part is physical, since a mesh that grows by a seventh each second at a cover of 1.3 really is short. This is the base on time in
`base-only`, with 1,000 viewers arriving in 30 s, unknown rates and a rough network, scored from 12 s, over two to four seeds:

| option | base on time | |
| --- | --- | --- |
| as it was (da9a16d) | 0.75 | |
| counting what a newcomer promises for 4 s, not 2 | 0.83 | But it over-reads a poor crowd: `overload` on that network went from 13 under 99% to 1,356 |
| the same, only for those who bring most of a base | 0.79 | and there from 12 to 1,127, on another seed |
| nobody is queued who brings one base layer | 0.85 | Not taken: an audience of such viewers would have no admission at all |
| founders who start lower, and a supply that rises more slowly | 0.70 | |
| **no haste and no second layer for 10 s after the mesh was full** (fcc0b2d) | 0.80 | Against 0.75 at 8b75be8, over four seeds |

Only the last was committed. With 2,000 viewers scored from 45 s, it took those under 99% from 518, 49, 675 and 34 to 117, 58, 308 and 36. **The swing
is not cured**, though most of that loss was really [a fault in measuring uplinks](bandwidth-estimation.md#a-cut-that-silenced-the-uplink).

## On WebRTC

In about half of the runs of `rtc-overload` at 10,000, which doubles a tight audience in 30 s, one to three viewers fell under 99% or lost their
places.

| who skipped | why | change |
| --- | --- | --- |
| 5 s old | It was quick to a picture, and was then turned away at its fourth reading of the cover | One with a picture is not turned away (3e33d74) |
| minutes old | The mesh ran overfull for some seconds | Newcomers withdraw under a cover of 1.085, not 1.06, and enter from 1.10, not 1.09 (f165dc7) |
| 10 s old, with a low estimate of its uplink | It yielded to everyone, even those with no picture to lose | With a picture it yields 0.3 as much (f165dc7) |

Five runs of five were then clean, at a cost of 0.017 of efficiency. We first guessed that the third kind was all of it, but yielding less, alone,
changed nothing. Withdrawing three times as fast left viewers under 99% in two runs of three.

In two of the explorer's seeds, a few viewers stayed queued for half a minute after relief. A viewer throws out votes that are four times what its own
links imply, so one with poor parents believed none of them. Still queued, summed over 32 runs:

| | 20 s after relief | 28 s after |
| --- | --- | --- |
| unanimous parents are believed while the viewer is queued (79800cf) | 143 | 23 |
| and a fifth parent; or leaning to the better votes | 185; 91 | 41; 18 |
| or parents changed every 3 s, not 6 (d992474) | 89 | 8 |
| that, after other changes | 144 | 16 |
| **and they are believed up to a roomy cover once it is let in** (b7365c0) | **17** | **0** |

The middle rows treated the symptom, and were mostly noise: the viewer was let in, disbelieved its parents again, and went back. Believing them
without limit did as well, but would believe a boast that every parent repeats.
