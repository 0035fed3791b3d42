# Release 0.6 at full size

## The questions

1. Which design of admission holds with 100,000 arriving at a cover of 1.45? A stand-in has only the first 15 s of the ramp, and a mesh that is a hop shallower. One run takes 8 cores and 20 GB for half an hour, and several must run side by side to choose in time.
2. Does the chosen one leave no watcher short, and nobody waiting over 20 s, in `rtc-tight`, `rtc-kick-off` and `rtc-match-day` at their full sizes? Each of the last two needs 32 cores and 40 GB to itself.
3. Does it carry 200,000 on real sockets and clocks, while machines and the leading origin are destroyed? [The last such run](release-0.5.md#on-127-machines) left 456 watchers short and 103 skips reported late, and its record was lost. One machine carries a twentieth of that audience.

## On 130 machines

**Emulated**, at ef895ac1, once, on seed 9331. It repeats [run D](release-0.5.md#on-127-machines): the cup final's audience comes in 60 s to a group of three and two lone trackers, and halftime is from 75 to 135 s of 140.
At about 96 s the leader's machine and six machines of viewers were destroyed. Each machine had 8 cores and 1,538 viewers. The record was fetched whole, and the independent scorer gives the same figures.

    layermesh swarm SCENARIO --seed 9331 --short-payloads --members-apart --max-writes 4500 --hosts LIST --rank R --out DIR

| | release 0.5 | now | target |
| --- | --- | --- | --- |
| viewers destroyed with their machines | 10,866 | 10,614 | |
| efficiency | **0.831** | **0.838** | 0.84 |
| in the worst 10 s | **0.797** | 0.814 | 0.81 |
| under 99% of the base | **1** | 0 | 0 |
| watchers short, the rush included | **456** | 0 | 0 |
| skips in all | 3,100 | 14 | |
| violations | **103** | 0 | 0 |
| first picture after the rush: half, 99% | **2.0, 3.6** | **1.9, 3.2** | 1.5, 3 |
| the longest wait, s | 13 | 10.4 | 20 |
| machines that fell behind | 28 | 0 | |
| a viewer's CPU, ms a second | 2.9, in run C | 2.4 | 2.5 |

**Much of this gain may be the machines'.** None lost time to its hypervisor in a trial of 4 s, and none fell behind. Run D's late reports came from a machine that stalled, so this run does not show that they are mended.

| seconds until | limit | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- | --- |
| a newcomer has a picture | | 2.4 | 3.6 | 7.8 | 10.4 |
| a segment is saved by the group, and announced | a round trip | 0.10 | 0.10 | 0.53 | 0.53 |
| its base is whole | 0.26 | 2.45 | 2.66 | 3.13 | 5.52 |
| all that is played is whole | 0.91 | 5.35 | 5.70 | 6.15 | 7.62 |
| one request is answered | 0.07 | 0.20 | 0.51 | 1.39 | 2.13 |

Uplinks stood idle 4 to 10% of the time. A block of the base spent 1.85 s at no parent, 0.10 s unasked and 0.19 s asked for. Of the last hundredth to have a base, 93% were under 10 s old.
