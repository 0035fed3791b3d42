# A simulated link that charges as WebRTC does

**Decided.** The lab has a second wire, `webrtc`, which charges for packets, acknowledgements, resends and keepalives as the native stack was counted
to. It had to reproduce release 0.1's real failures before the protocol was touched. The core is not told which wire it is on.

**Problem.** Release 0.1 scored 0.934 in simulation and 0.76 on real WebRTC, and at a cover of 1.45 half of the base was lost where the simulator lost
none. Tuning against that simulator was tuning for a network that no viewer has.

**What a real viewer sent.** 140 native viewers of release 0.1's protocol on 10 machines, each behind its own kernel-shaped link, with every UDP
packet counted by size:

| for each viewer, each second | |
| --- | --- |
| full packets of blocks | 250 |
| small packets: adverts, requests, refusals, tails of blocks | 159 |
| acknowledgements, each in a packet of its own | 242 |
| sent again, because a block had overflowed the uplink's buffer | 7.7 kB |

The old model had none of the last two. We had assumed that acknowledgements ride with data, as SCTP allows. The native stack never lets them.

**The check.** Efficiency of release 0.1's protocol, one run each:

| audience | real | `webrtc` wire (741dfe7) |
| --- | --- | --- |
| 140, cover 8.5 | 0.760 | 0.771 |
| 420, cover 8.5; switches a minute | 0.764; 3.3 | 0.770; 2.8 |
| 780, cover 1.45: viewers under 99% of the base | 877 of 897 | 861 of 897 |
| the same: base on time | 50% | 71% |

The simulator gives the collapse, but a milder one. It then said where the upload went: 74.8% in blocks, 9.9% in headers, 6.1% in acknowledgements,
2.9% in resends, and 4.9% idle. [What we did about that](packet-overhead.md) is another entry, and [the results](runs/release-0.2.md#on-real-webrtc)
compare the two again.

**What failed.** Running the real viewers on one shared machine. Its figures followed whatever else was using the CPU, and we threw them all away.

**Not modelled:** Chromium's windows and keepalives, and the [thinning of acknowledgements](packet-overhead.md#acknowledgements), so the simulator
should read a little low for native viewers. It says little about browsers, which must be run.
