# The native stack: batches, and an SCTP of our own

**Decided.** pion still finds the path and shakes hands. After that, one reader takes each batch of packets through DTLS's records, an SCTP of our
own and the mesh, and sends what they caused in one call. All timers ring together on a beat of 4 ms. A viewer takes under a third of the CPU that it
did, a relay's core carries over four times as much, and efficiency rose. This supersedes the screen of [sec-4](bugs/sec-4.md), the filter in
[packet-overhead](packet-overhead.md#acknowledgements), and SCTP's timeouts in [webrtc-transport](webrtc-transport.md#sctps-settings).

**Problem.** A native viewer took 122 ms of CPU a second, and a relay's core carried 279 Mbps. A small C program that moves the same packets takes 13 to 19 ms/s, and
carries 2,990 Mbps. Profiles put the core at 2% and the ciphers at 3%. The rest was Go's scheduler, pion and allocation: each packet passed through
several goroutines, and the process woke 5,500 times a second.

All figures are from real processes on four cores of a busy virtual machine, and from one run each. The same build's CPU varied by a third with the machine's other work.

## A viewer

Twenty viewers at a cover of 8.5, behind shaped links with no delay, each with `GOMAXPROCS=1`. The runs of 90 s and of 240 s do not score alike.

| each step on top of the last | ms/s | context switches a second | efficiency |
| --- | --- | --- | --- |
| *for 90 s* | | | |
| batches, records without goroutines, and our SCTP | 61, while being profiled | 1,140 | 0.878 |
| timerfds, the socket out of Go's poller, and no ICE keepalives | 39 | 580 | 0.892 |
| at least 4 ms between reads, and between timers | 38 | 480 | 0.886 |
| (the same with 10 ms) | (30) | (300) | (0.864) |
| *for 240 s* | | | |
| 4beecc4 | 122 | | 0.849 |
| the commit before this work | 125 | | 0.848 |
| **as chosen**, with both on one beat of 4 ms | **35**, and later 30 | 370 | **0.882**, twice |
| (the same without GSO) | (35) | | (0.878) |

The core changed between those last builds too. The stack's own part shows in the slowest fifth of uplinks, of which blocks were 0.75 and are 0.82, since acknowledgements now ride with data.
The shaper may charge a GSO run for only one header, so we also ran without GSO. It gains a viewer nothing.

In a tight mesh, of 30 viewers at a cover of 1.45, a viewer took 16 ms/s against 4beecc4's 50. Efficiency was 0.728 against 0.693, and neither missed any base.

We guessed that the first step would reach the floor. What it left was wake-ups, of three kinds that we had not expected:

- One of Go's timers wakes the process up to four times. The poller counts whole milliseconds, so it often wakes twice, and the monitor thread wakes for the timer and once more.
- Any ordinary system call wakes that monitor too, which then polls every 20 µs for a while. Twenty STUN packets a second were enough to keep it up. pion sent its keepalives every 2 s, though we had asked for 5.
- Go's poller listens for a socket to become writable, so it can wake as each packet leaves.

What is left is flat: a third is the kernel's switching and Go's scheduler, and a sixth the core. A beat of 10 ms would save a fifth more, but parents take
it for a queue in their uplinks. The kernel's timestamps might hide that from them. We did not try, since it would also add 10 ms to each hop.

## A relay

One core, 24 children who share nothing, and 94 Mbps on loopback. The figure is that rate divided by the part of the core that was used.

| | Mbps a core |
| --- | --- |
| 4beecc4 | 269 and 287 |
| the new stack, without the beat | 559 |
| **with it** | **1,165, 1,240 and 1,833** |

The beat, which hardly helped a viewer, doubles this. With 1,200 children who took only the base, one core sent 468 Mbps with 0.35 of its time and 174 MB.
So a relay now keeps a child for each 250 kbps, and a core is trusted with 800 Mbps. We had too few cores to drive one that hard, or to
measure the three writers that a faster relay uses. Their number is from the profile, in which sealing and sending are about half of the work.

A crowd that shares nothing fills a relay at only 8 children a second, since each must come through a tracker. Such viewers also dial each other
without end, which took all our cores at 300 of them. `BenchmarkChildren` drops those dials.

## Why not pion's SCTP

We would keep one of our own only if it won by a factor of two. So we put pion's on the same batched path, with no screen ("Try pion's SCTP on the batched path").

| | pion's | ours | |
| --- | --- | --- | --- |
| a slice and its request, with no socket or cipher (`BenchmarkSlices`) | 63 µs and 230 allocations | 5.6 µs and 2 | 11 times |
| a whole relay, in Mbps a core | 557 | 1,240 | 2.2 times |
| a whole viewer, in ms/s | 60 | 35 | 1.7 times |
| a block at 2% loss and a round trip of 60 ms, 90th percentile (`BenchmarkBlock`) | 225 ms, as first measured | 122 ms | |

Ours is about 940 lines, and replaces 380 that had to know how pion kept its chunks. It has no clock or goroutine, so its tests run on simulated paths, and two fuzzers drive it.
It is also tested against pion's, Chromium's and Firefox's.

One rule in it was wrong at first. An acknowledgement of a resent chunk was ignored if it came in under half the least round trip, as RFC 8985 advises for a whole one.
If the path had become quicker, each timeout then repaired a single packet, and a cut of a second took over half a minute to mend. Such an acknowledgement now counts, with the usual round trip.

## The records

pion's `dtls.Conn` starts a goroutine for each record, and its version 4 still passes each that arrives through one. Its ciphers can be called directly, but allocate
once or twice for each record. So `rtc/keys.go` frames the records itself, around Go's ciphers, with pion's derivation of keys and its check for replays. A test holds each record to pion's, byte for byte.

The price is that the keys are read from pion's exported state, whose fields are not a promised interface. If they change, every handshake fails, and so does that test.
pion is silenced before the state is read, so that no record's number is used twice.
