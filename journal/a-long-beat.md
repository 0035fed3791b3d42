# A long beat

**Decided.** A viewer with time in hand wakes once in 16 ms, and does everything then: it reads, hands each frame to the peer, runs the timers and sends.
The peer is told how long each frame lay unread, and takes that off the frame's delay. The aim was a third less CPU than d3d9c289 for a native viewer.
It is **35% less**, for about 13 ms more in a full uplink's queue, and perhaps a little more switching of quality. This follows [native-stack](native-stack.md), which left the kernel's stamps untried. [A tab](a-tabs-cpu.md) keeps the same beat.

**Problem.** A native viewer that moves 3 Mbps each way woke 357 times a second, for 24 ms of CPU. `perf` showed a flat profile, since each wake-up starts with cold caches.

| | share |
| --- | --- |
| Go's scheduler and poller, with the kernel's switching | 21% |
| the core, without hashing | 21% |
| the socket's calls | 13% |
| the ciphers and SHA-256 | 7% |
| SCTP | 7% |
| timers and the clock | 8% |

**The floor.** The ciphers, the hash and the kernel's work for each packet do not depend on when the packets are handled, and come to about 5 ms a second.
All the rest is paid mostly for each wake-up, at about 50 µs.

**Options.** Sixteen real viewers behind shaped uplinks, as in `make bench-cost`. The rows of each table ran once, at the same time on the same four cores. What is played varies by about 0.1 Mbps.

| only a longer beat for the three timers | ms/s | Mbps played |
| --- | --- | --- |
| d3d9c289 | 23.0 | 2.89 |
| 4 ms, as it was | 23.0 | 2.82 |
| 8 ms | 20.5 | 2.85 |
| 12 ms | 17.8 | 2.90 |
| 16 ms | 16.5 | 2.76 |
| 25 ms | 13.6 | 2.51 |

At 25 ms the queue that the pacer keeps in the uplink runs dry between beats, so the beat is 16.

| | ms/s | Mbps played |
| --- | --- | --- |
| d3d9c289 | 19.3 | 2.85 |
| just before this work | 21.1 | 2.77 |
| **16 ms, with one goroutine and one timer, one round of requests for each batch, and stamps** | 14.4 and 13.7 | 3.01 and 2.84 |

`GOGC=400` gained nothing: 15.8 beside 15.6.

## Old against new, in turn

| ms/s, with Mbps played | d3d9c289 | now |
| --- | --- | --- |
| four cores of a busy Xeon, three pairs | 20.5 (2.83), 22.4 (2.79), 20.4 (2.84) | 13.2 (2.91), 13.7 (2.81), 13.3 (2.75) |
| four cores of an EPYC whose others ran browsers, one pair, with the shorter queue below | 29.3 (2.84) | 15.8 (2.83) |

The earlier figure of 43 was of 100 viewers on another machine, and that run was not repeated.

## What it costs

A frame waits 8 ms on average, so a round trip between two such viewers is 16 ms longer. That counts at a short delay: with round trips so much longer,
`rtc-loader-close` saved 0.915 of its bound against 0.928 (simulated, 1,500 viewers, one seed). So a viewer keeps the beat of 4 ms:

- at a short delay, and before its picture;
- in a site, whose members know each other by a round trip of under 20 ms;
- if it or a child has stated a pace, which is kept one slice at a time;
- if it is a relay, or its system has no stamps, as none but Linux does here.

A segment is handed over about 50 ms sooner, and the pacer keeps more in the uplink. We first guessed that one beat more would do, since CPU and Mbps looked right.
But the twelve viewers of `make test-netns`, whose supply lies between two layers, then changed quality more often. Nobody skipped in any run.

| the pacer is told that timers are late by | median queue, ms | layers | switches a minute, in each run |
| --- | --- | --- | --- |
| (no long beat) | 52 | 3.69 | 2.1, 2.2, 2.5, 3.5, 3.9 |
| a third of the beat | 56 | 3.69 | 2.9, 2.9, 6.0, 6.2, 7.1 |
| (the same, with a beat of 12 ms) | 62 | 3.68 | 1.8, 3.1, 5.8 |
| **half of it**, as they are on average | 65 | 3.70 | 2.4, 2.5, 2.6, 4.0, 4.8, 5.1 |
| two thirds | 71 | 3.70 | 2.3, 3.2, 3.6 |

The uplink probably ran dry now and then. So few runs cannot show whether the chosen row switches more than the first.
The simulator does not model the beat, and no real mesh on it has had more than a few dozen viewers.

A stamp is by the wall clock. One that is older than the last read which emptied the socket shows that the clock was stepped, and counts for nothing.
