# Does the cup final hold at 200,000 on real sockets, when machines are destroyed?

**This describes commit cf260e37, which is in the history but was never released.** See [the work that did not land](unreleased-work.md).

**The question**, written before the runs. One machine of 32 cores carries about 10,000 emulated viewers in real time. The simulator reaches 200,000, but its timers are never late,
its clocks agree, and no socket of its goes silent. So only many machines can show whether `rtc-cup-final` holds at full size when, at halftime, the leader's machine is destroyed, and
a tenth of the viewers' machines with it.

**The plan.** `scenarios/extra/rtc-cup-final-group.toml`, with `--members-apart` and `--short-payloads`: the sockets carry 64 bytes of each block, so this does not show that
the machines can move the video. It is held to `rtc-cup-final`'s targets, but for the viewers of destroyed machines. [The rehearsal on one machine](members-apart.md) had 600 viewers.

First a tenth of it, on ten machines of 8 cores, to find how many viewers a rented core carries. Then the whole. Before that, by a rule fixed now, each machine runs the same short
simulation, and the slowest twentieth are left out: in release 0.1, one starved machine in 80 spoiled a run.

**The answer: every promise and target held, except the median time to a first picture.** These are all the runs, each on a seed of its own, scored by a second scorer too.
The machines were virtual, with 8 cores, and their traffic passed through tunnels that used those cores.

| | a tenth, at 47688dc1 | the whole, at 863f1f4c | target |
| --- | --- | --- | --- |
| viewers; machines with viewers | 21,000; 10 | 200,000; 95 | |
| machines destroyed, besides the leader's | 1, at about 250 s | 9, at about 240 s | |
| viewers lost with them, including those yet to come | 2,415 | 21,789 | |
| efficiency; in the worst 10 s | **0.833; 0.799** | 0.842; 0.813 | 0.84; 0.81 |
| viewers under 99% of the base; evicted; violations | 0; 0; 0 | 0; 0; 0 | 0 |
| the worst segment's base reached | everyone | 99.9994% | |
| `worst_1pct`; switches a minute | 0.99; 0.39 | 0.95; 0.39 | 0.85; 1 |
| first picture, median; 99th percentile | **1.69**; 2.44 s | **1.68**; 2.71 s | 1.5; 3 s |
| hosts that fell behind in over two seconds | none | 22 | |
| a viewer's CPU | 2.0 ms a second | 2.0 ms a second | |

The first run showed that the first picture was slower than in short simulations. Between the two came [the fix for a growing queue](a-creeping-queue.md), and [fewer small messages](small-messages.md).

A swarm makes each packet about 5 ms late, and more among many hosts, and a first picture takes over twenty trips one way. That is probably most of the miss, but we did not trace it.

The screening took from 11.6 to 33.0 s, so the machines differed by nearly three times. The slowest that was kept took 23.5 s. The two runs took 170 core-hours, of which about 45 were
spent idle, between the screening and the run.
