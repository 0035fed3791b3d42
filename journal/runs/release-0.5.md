# Release 0.5 at full size

## The questions

1. Do `rtc-cup-final` and `rtc-match-day` hold their targets at their own 200,000? Match day has never been run at that size on this mesh. Each run needs a machine of 32 cores to itself for over half an hour.
2. Does the release carry 200,000 on real sockets and clocks, through halftime, while whole machines and the leading origin are destroyed? [The last such run](../where-the-time-goes.md) left 1,257 viewers under 99% of the base, mostly on one stalled machine. One machine carries a twentieth of that audience in real time, so it cannot say.
3. How does the release compare with release 0.4, and with [the baseline](../00-baseline.md), on the same work?

## On 127 machines

**Emulated**, at 48c69349, with the command and the machines of [the last runs](../where-the-time-goes.md#the-runs): 1,575 viewers on each, a group of three on machines of their own, and two lone trackers. The audience is the cup final's, and comes in 60 s.
Three more machines were left out, having lost the most time to their hypervisors in a trial of 4 s. Run C was meant to have the faults, but the script that waited for their moment misread the log. So D followed, with halftime 10 s sooner.

| | B, at 4055d975 | C | D | target |
| --- | --- | --- | --- | --- |
| seed, and length | 7302, 160 s | 8403, 160 s | 8404, 140 s | |
| destroyed in halftime | the leader's machine, and six of viewers | nothing | as in B, with 10,866 viewers | |
| efficiency | **0.796** | **0.833** | **0.831** | 0.84 |
| in the worst 10 s | **0.739** | **0.808** | **0.797** | 0.81 |
| under 99% of the base, from 75 s | **1,257** | **6** | **1** | 0 |
| watchers short, the rush included | | 6 | 456 | |
| put out | 187 | 2 | 0 | |
| first picture after the rush: half, 99% | **2.0, 3.9** | **2.0, 3.5** | **2.0, 3.6** | 1.5, 3 |
| the longest wait, s | 13 | 11 | 13 | |
| violations | **686** | 0 | **103** | 0 |
| machines that fell behind | | 23 | 28 | |

**The mesh holds through the faults, and still misses its targets narrowly.** In D the count of skips did not rise when the machines were destroyed, and the mean of layers played went on climbing.
Nearly all of its 3,100 skips came between 45 and 90 s, before the faults, while timers were up to 0.4 s late. The violations are skips that were reported late: those that the score lists were 1.46 s late, for one segment, on one machine.
D's record was lost, since we gave the machines back before it had been written. Its figures are from the score that the run printed, so we could not check that all 103 were on that machine.

The gain over B comes from mending what a viewer makes of its own late timers. These machines also lost less time to their hypervisors: in C the median was 1% and the worst 33%, against 5% and 41% in run A.

What this leaves untested: payloads were shortened and links were emulated, so nothing here moves 650 Gbps, or tests DTLS, SCTP, NATs or browsers. All the viewers of a machine stall together, which real ones do not.

### Where the time went in C

| seconds until | limit | half | 90% | 99% | the last | the last in run A |
| --- | --- | --- | --- | --- | --- | --- |
| a newcomer has a picture | | 2.4 | 3.7 | 9.0 | 10.8 | 56.1 |
| a segment is saved by the group, and announced | a round trip | 0.07 | 0.08 | 0.11 | 0.11 | 0.14 |
| its base is whole | 0.26 | 2.39 | 2.61 | 3.15 | 6.06 | 5.68 |
| all that is played is whole | 0.91 | 5.26 | 5.74 | 6.25 | 7.61 | 7.66 |
| one request is answered | 0.07 | 0.21 | 0.46 | 0.92 | 2.41 | 2.06 |

Fibre's uplinks stood idle 7% of the time, where it was 14%, and the others 4 to 10%. The median machine was 63% busy, and a viewer took 2.9 ms of CPU a second, where it took 2.4. Three quarters of the last hundredth to have a base were under 10 s old.
What stands between 0.833 and the wire's limit of 0.89 is that idle time, and blocks that are sent but not played. The median newcomer waits a quarter of a second longer than in simulation, which has not been traced.

## Simulated at full size

| scenario | commit, seed | efficiency | worst 10 s | under 99% | watchers short | put out | first picture: half, 99% | minutes of 32 cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rtc-cup-final` | 48c69349, 8405 | 0.842 | 0.826 | 0 | 0 | 0 | **1.7, 3.8** | 41 |
| `rtc-match-day` | 50b3d86b, 8401 | 0.841 | 0.820 | **67** | 929 | **53** | **2.0, 7.3** | 44 |

The cup final meets every target but those for the first picture, which it misses by 0.2 and 0.8 s. With 25,000 viewers, below, it meets those too. All of match day's losses were [newcomers behind strict NATs](../walled-in.md). The mend took nine tenths off them at 36,000 viewers, on the one seed that it was tuned on, and **the full run has not been repeated**.

The simulator took 1.6 ms a viewer-second, and about 40 GB. Huge pages saved only 4% of its CPU at 30,000 viewers. A million would need more memory than any machine that we had.

## Against earlier versions

On 32 cores that ran nothing else, old and new in turn, in the order shown. No run was left out.

**Release 0.4 (d3d9c289) against fd1bac7f, simulated.** The work is `rtc-cup-final` with 25,000 viewers who come in 7.5 s, which is the kick-off's rate. It lasts 55 s, is scored from 25 s, and has halftime from 35 to 50 s. The seeds are 8501 to 8503. Each version runs in its own simulator.

| | release 0.4 | now |
| --- | --- | --- |
| efficiency | 0.749, 0.745, 0.722 | 0.862, 0.864, 0.865 |
| in the worst 10 s | 0.638, 0.646, 0.552 | 0.845, 0.852, 0.851 |
| under 99% of the base | 1,272, 1,798, 1,939 | 0, 0, 0 |
| the tracker's share of the origin's upload | 43% | 20% |
| the simulator's CPU, s | 1,578, 1,510, 1,457 | 2,073, 1,933, 2,106 |

The simulator is **37% slower** on this work. Some of that is the video of viewers who now get in sooner, but we have not counted how much.

**The baseline (560d88e) against 9357b9f8, emulated.** The baseline has no WebRTC wire, so the work is `layermesh swarm cup-final --viewers 2000`, at full payload. The audience comes in 20 s. The run lasts 100 s, is scored from 35 s, and has halftime from 50 to 90 s. The seeds are 8601 to 8603. Every host kept up, and nobody was under 99%.

| | the baseline | now |
| --- | --- | --- |
| efficiency | 0.871, 0.861, 0.869 | 0.939, 0.936, 0.938 |
| in the worst 10 s | 0.738, 0.755, 0.749 | 0.910, 0.909, 0.914 |
| changes of quality a minute | 5.2, 5.3, 5.1 | 0.7, 0.7, 0.6 |
| median first picture, s | 1.35, 1.35, 1.35 | 0.62, 0.65, 0.65 |
| the machine's CPU, s | 461, 433, 423 | 586, 578, 625 |

An emulated viewer takes **35% more CPU** than the baseline's, and 2.9 ms a second is over the swarm's budget of 2.5. Release 0.1 took [a fifth less](machines.md#the-cost-of-a-viewer) than the baseline.

## The last runs

**Real**, at 292f30d2, on 32 cores that ran nothing else. Each of three rounds had both lines of `make rush`, and then `make compare` with 40 viewers and ample upload.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| admitted a second, of 3,333 | **3,280** | 3,328 | 3,332 |
| of 10,000 | 3,402 | 3,416 | 3,033 |
| a picture over 2 s after its turn | none | **Chromium, 4.1 s** | **Firefox, 3.8 s** |
| all of the CDN, % of what was played: ours, and the rival's | 9.6, 72.8 | 9.5, 68.2 | 9.5, 71.4 |
| stalls: ours, and the rival's | 0, 3 | 0, 7 | 0, 4 |
| a browser's CPU, ms a second: ours, and the rival's | 473, 311 | 468, 303 | 475, 299 |

Three of the six rushes failed. The text of their complaints was lost, so the causes above are read from the figures, and there may have been others.
Before the new lock and rules for waiting, the race gave 7% of the CDN's bytes (11% with the origin's), against 71%. We have not traced which change cost the difference.

At 5193d270, `make audit` passed all 58 plans in a run by one of the product's authors. Nothing had mended `cdn` since it failed [the independent check](check-0.5.md), so it fails only in some runs.
Simulated there on seed 8801, `rtc-stampede` left no watcher short, with a longest wait of 17.7 s. With 10,000 viewers, `rtc-loader` saved 0.96 of its bound and `rtc-loader-close` 0.90, in 1.2 and 1.5 requests a segment.
