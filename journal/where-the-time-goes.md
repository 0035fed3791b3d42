# Where the time goes at 200,000

[Release 0.5's runs](runs/release-0.5.md) repeat these on later code.

## The question

Only release 0.1 has carried 200,000 viewers on real sockets and clocks, and that was on the plain wire. One machine of 32 cores carries about a twentieth of that in real time.
So it cannot say whether today's mesh holds its promises at full size on WebRTC's wire, through halftime, or where a segment's 8 s go when the mesh is that deep.
Nor can it say whether the mesh holds while whole machines and the leading origin are destroyed.

The plan is to rehearse on a few machines, to learn how many viewers each can carry, and then to run `rtc-cup-final` on the fewest that can, with `--short-payloads`.
The simulator then runs the same audience, to tell the mesh's faults from the machines', and `rtc-extra-time` at its full 300,000. Each needs one machine to itself for half an hour.

## The runs

Both are of 4055d975, once each, on seeds that nothing was tuned on. The audience is that of `rtc-cup-final`, but it comes in 60 s where that scenario takes 180.

| | A: the main job | B: with faults |
| --- | --- | --- |
| origin | one, and no other tracker | a group of three, each on its own machine, and two lone trackers |
| seed, and length | 7301, 200 s | 7302, 160 s |
| halftime | 100 to 160 s | 85 to 145 s |
| destroyed | nothing | the leader's machine at 99 s, and six machines of viewers a second later |

    layermesh swarm SCENARIO --short-payloads --max-writes 4500 --hosts LIST --rank R --out DIR    # B adds --members-apart
    layermesh score DIR --times

There were 127 virtual machines of 8 cores, with 1,575 viewers on each. A rehearsal on three had shown 2.35 ms of CPU a viewer-second, against 1.38 in release 0.1, so no fewer would do.
Seven more were left out, having lost the most time to their hypervisors in a trial of 14 s. All this took 187 core-hours.
Payloads were shortened, and links were emulated. So nothing here shows that 650 Gbps can be moved, or tests DTLS, SCTP, NATs or browsers.

## The table

Run A. Times are in seconds.

| phase | limit | half | 90% | 99% | the last | tail | what it mostly waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a newcomer has a picture | 0 at the door, if it keeps up | 4.2 | 9.9 | 12.9 | 56.1 | 46.2 | Its turn. In halftime, with no queue, half took 2.0. |
| a segment is saved and announced | 0.001 | 0.023 | 0.036 | 0.077 | 0.139 | 0.10 | The swarm's rounds of 10 ms. The origin's machine waited for its disk 0.6% of the time. |
| its base is whole | 0.26 | 2.37 | 2.72 | 3.20 | 5.68 | 2.95 | Other viewers. |
| all that is played is whole | 0.91 | 5.35 | 5.82 | 6.32 | 7.66 | 1.84 | Other viewers, and then their full uplinks. |
| one request for a block | 0.07 | 0.19 | 0.43 | 0.89 | 2.06 | | The parent's queue. |
| **the job**: the share of the upload that is played | 0.89 | | | | **0.812** | | |

The rows for segments are medians over 126 of them, among viewers who were there when each was made. The worst segment's last base came at 7.31 s.

The limits are counted like this:

- **The door.** Four fifths of 60 Mbps, at 1,750 bytes a visit, admit 3,430 a second, or everyone in 58 s. 199,103 had a picture at 70 s, and 199,995 at 75 s.
- **The base.** One block reaches 99% in 0.26 s if nothing else is sent, anyone can send to anyone, and the fastest go first. With an advert and a request at each hop, it is 0.53 s.
- **All that is played.** A segment's 2,777 kbit for each viewer take 0.91 s of a mean upload of 3.42 Mbps, of which headers leave 0.89.
- **A request** takes the mean round trip. **A sync** takes under a millisecond on these disks.

### Computing, sending and waiting

| a block's mean age on arrival, s | no parent had it | a parent had it, but it was not asked for | asked for |
| --- | --- | --- | --- |
| the base | 1.81 | 0.09 | 0.18 |
| the layers above | 2.72 | 0.60 | 0.54 |

| share of the uplinks' time | video | messages | headers and acknowledgements | idle |
| --- | --- | --- | --- | --- |
| mobile | 0.58 | 0.02 | 0.28 | 0.12 |
| DSL | 0.77 | 0.01 | 0.16 | 0.06 |
| cable | 0.81 | 0.01 | 0.12 | 0.07 |
| fibre | 0.77 | 0.01 | 0.09 | 0.14 |

| share of a machine's time | the median machine | the 90th percentile | the worst |
| --- | --- | --- | --- |
| computing or sending | 0.53 | 0.59 | 0.67 |
| of that, in the kernel, mostly sending | 0.09 | 0.11 | 0.12 |
| on disk | 0 | 0 | 0 |
| withheld by its hypervisor | 0.05 | 0.17 | 0.41 |

The rest was idle. The origin took 0.62 cores at its peak. Blocks were traced for about 100 viewers, and uplinks are counted over whole stays, the rush included.

### Why the last were last

- **They were new.** Viewers under 10 s old were 2% of all, and half of the last hundredth to have a base.
- **They had narrow downloads.** The slowest tenth were a quarter of the last hundredth to have all their layers. Upload and distance hardly mattered.
- **Their machines stalled.** Of 2,573 skips, 2,569 were on eleven machines whose timers were once 0.5 to 1.4 s late. Only 76 of the 127 kept up. The longest wait, 56 s, was on such a machine.

## What it says

| | A | A, simulated | B | target |
| --- | --- | --- | --- | --- |
| efficiency | **0.812** | **0.836** | **0.796** | 0.84 |
| in the worst 10 s | **0.729** | **0.769** | **0.739** | 0.81 |
| under 99% of the base | **3** | 0 | **1,257** | 0 |
| put out | 3 | 0 | 187 | |
| first picture once the rush is over: half, and 99% | **2.0, 3.7** | **1.7, 3.6** | **2.0, 3.9** | 1.5, 3 |
| the longest wait, rush included | 56 | 14 | 13 | |
| violations | 0 | 0 | **686** | 0 |

The simulation is of f1692158, with A's scenario and seed. In it half had a base by 2.06 s, and all their layers by 5.06 s. The machines therefore cost 0.024 of efficiency, 0.3 s, and all of the lost base.
The targets are those of `rtc-cup-final`, whose audience has three times as long to come. Those of `rtc-kick-off` (0.82, nobody short, 15 s, 2 and 5 s) all hold in the simulation.

**Both missed.** Nothing collapsed: the one origin admitted everyone, and in B the leader's loss held a segment back by at most 0.53 s.
B's misses come mostly from one machine, which lost two thirds of its time to its hypervisor and had 4,728 of the 6,494 skips. The violations are late or missing reports of skips.
The five that the score lists are all on that machine, in a stall of 2 s.

The uplinks are the busy resource, and the job is within a tenth of its limit. A segment takes six times its limit, but that is not what a viewer sees: it is due at 8 s in any case.
The waiting is the queue that keeps the uplinks full. What is left to gain is in this order:

1. **The picture climbs slowly after a rush.** Viewers played 3.5 layers at 60 s, 3.9 at 85 s, 4.07 at 100 s and 4.2 only at 195 s. Fibre, which is 45% of the upload, stood idle 14% of the time. The simulated audience reached 4.2 at 99 s, and its uplinks were idle 6% of the time, so most of this comes from late timers, or from stalls that the pacer takes for congestion. It was [the late timers](a-computer-that-stalls.md).
2. **The door has no slack.** It can admit 3% more than came, so a queue takes long to drain. The origin's machine lost 16% of its time to its hypervisor, which probably made that queue.
3. **A viewer whose machine stalls is put out**, though the cover is 8.5.
4. **The base takes nine times its limit**, nearly all in hops. That matters only at a short delay.

## The simulator itself

That run took 31 minutes of 32 cores, or 1.5 ms a viewer-second. Its profile is flat: no function has 4% of the time, and the leaders are short loops over neighbours, which probably wait for memory.
300,000 viewers took over 42 GB. A million would need about 150 GB, which is more than any machine that we had.
