# Emulating an audience on real sockets

**Decided.** Hosts send directly to each other, under a budget of writes. Viewers run every 10 ms, and share the memory of equal blocks. No
orchestrator reports faults: each host notices its own. Where the network cannot carry the video, only what crosses a socket is shortened. Rented
machines are screened for stolen time.

**Problem.** `cup-final` on real sockets is 500 hosts of 4 cores, each with 400 viewers who send about 60,000 messages and 150 MB a second to 499
others. Such machines carry that in writes of 25 kB, struggle at 12.5 kB and fail at 4 kB. A viewer may cost 2.5 ms of CPU a second and 8 MB. The
2,000 cores were affordable once at best.

Figures are emulated. Lettered runs are [on rented machines](runs/machines.md), and the rest on one 32-core AMD EPYC with a load of 12 to 60.
[More are in the results](runs/swarm.md).

## A budget of writes

A packet may wait for company until 3 ms before its emulated arrival. `BenchmarkOneHostOf500`, at df36d1d on an idle machine
(`GOMAXPROCS=4 go test -bench . -benchtime 5x ./internal/lab/fabric`):

| | writes a second | kB a write | mean lateness | p99 |
| --- | --- | --- | --- | --- |
| direct, every deadline kept | 13,988 | 11.0 | 0 | 0 |
| control in two hops over a 23 × 22 grid | 10,838 | 14.3 | 0 | 0 |
| direct, at most 10,000 writes | 9,937 | 15.4 | 3.0 ms | 27 ms |
| **direct, at most 8,000** | 8,061 | 19.0 | 6.5 ms | 38 ms |
| direct, at most 6,000 | 6,076 | 25.0 | 14.1 ms | 58 ms |

The grid (removed in 76bbd1c) saves only 23%, even without a real second hop's delay: blocks cannot take it without doubling the bytes, and a lost
host would cut others' paths. A budget saves more, and can only make the mesh's job harder.

With the same viewers, a machine was 58% busy among 16 and 68% among 64, because its writes had tripled, though the host itself grew only from 1.58 to
1.72 ms a viewer. The rest is the provider's tunnels. So 48 machines ran three hosts each, for nearly the links of one among 500:

| limit on a machine's writes | CPU from outside | hosts behind | mean packet lag | efficiency |
| --- | --- | --- | --- | --- |
| 8,000, the default (G) | 87% | 3 of 145 | 3.8 ms | 0.937 |
| **5,220** (H) | 77% | 0 | 14 ms | 0.931 |

H also had a tenth of its audience replaced, so the lag cost 0.006 at most. A machine that saturates fails its viewers, so among 500 we would use
`--max-writes 5500`.

## A viewer's cost is cache misses

The first version took 3.47 ms and 3.8 MB (295a1bb). We expected sockets to dominate, but system calls were a tenth. With 400 viewers on one host for
45 s (b9afc4e has the first row's switch):

| | CPU ms a second | MB | efficiency |
| --- | --- | --- | --- |
| a copy of each block for each viewer; viewers run every 2 ms | 3.54 | 3.8 | 0.892 |
| equal blocks share memory | 3.03 | 0.2 | 0.894 |
| the same, every 5 ms | 2.72 | 0.2 | 0.888 |
| **the same, every 10 ms** | 2.47 | 0.3 | 0.896 |

Every byte is compared before it is shared, and each viewer still hashes each block, a sixth of the profile. But **the memory figure is the
emulator's**. Replaying packets at their emulated times would remove a round's 5 ms, but stamp plays too early. Huge pages gave 2.37, too little to
tell from noise. A library call for CPU time took 1.5 ms, ten times a second, and gave way to `getrusage`.

## Shortened payloads

A small stand-in for each block would have the manifest sign something that is not the segment. So layers repeat every 64 bytes, and a host sends only
the first 64: the core and the origin cannot tell. Viewers still hash 400 kB a second, a fifth of the profile. With 1,250 viewers on four busy cores
for 45 s, where differences under a tenth are noise:

| | CPU ms a second | timers' p99 lag | efficiency |
| --- | --- | --- | --- |
| shortened, and no other change; two runs | 2.02, 1.83 | 17, 15 ms | 0.887, 0.885 |
| a viewer's packets and its timer in one visit, in place of a wheel of packets | 1.91 | 24 ms | 0.888 |
| **and huge pages, and no second look at a block that came shortened** | 1.55 | 31 ms | 0.888 |
| and a round of 20 ms | 1.36 | 47 ms | 0.891 |

The third row was committed (0c34e56), and took 1.1 to 1.25 ms on quiet machines, with a lag of 12 to 14 ms. The single visit stayed because it is
less code. The longer round would have spent the 50 ms that a bucket holds.

## Faults from outside

The origin syncs a heartbeat ten times a second, so its successor knows when it died. A host that finds a second gone, and no CPU spent, was frozen.
One that hears nothing from a live origin was partitioned. Each changes the record's scenario, so none can pass as a clean run.

A power cut proves nothing if the encoder's retry or receipt mends the loss. So the encoder showed no receipt, the disk was read before each restart,
and an unsynced file showed that the cut had dropped writes.

## Wrong guesses

| we thought | what happened |
| --- | --- |
| A percentile of the whole run shows whether a host kept up | It passed a run in which 42 viewers fell under 99% while the machine's load passed 100. It now counts bad seconds |
| BBR, which all but stops for 200 ms every ten seconds, made over 1% of packets 100 ms late on four idle machines | Reno (d5c48f7) changed nothing, and was taken out. Runs A and B both had 4 of 4 hosts behind and scored 0.935, with 29 and 28 bad seconds and a p99 lag of 46 and 48 ms. The tunnels are TCP too, and may be the cause. At 64 machines all kept up |
| 490 machines start in six minutes, so the full run takes 460 of our 700 core-hours | They took 19 minutes, in one paid request that could not be cancelled. That left 55, and the run takes 130, so **it was never made**. A dozen had started in about 50 s and 44 in about 100 s, which points to 13 minutes. Time an order of 100 first, and order in batches |
| The slowest machine takes 1.25 times the median; four had timers at most 47 ms late | Among 80 the median's p99 was 14 ms, but one lost over half its time to its hypervisor. Its 2,500 viewers alone missed the base, and cost nobody else a segment (run M) |

For run N we ordered eight spare machines, loaded all for 22 s, and left out the eight that lost most. Nobody skipped, narrowly: a viewer plays 250 ms
early, and the worst timer was 262 ms late. The orders took 200 s for 88 machines, and then two batches for 84. Each run took about 95 core-hours, a
third of them to start.
