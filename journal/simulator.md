# The simulator

**Decided.** Time is kept at the hub of a star, so each node runs alone for two of its legs, on any core, with no lock or global queue. Blocks are
real bytes that travel by reference, and are hashed once. A seed gives the same record on any number of cores. We missed our aim for speed threefold,
because the cost is cache misses.

**Problem.** `cup-final` at 200,000 viewers is 42 million viewer-seconds, of about 170 frames each. It has to run on all
cores, give the same record on any number of them, and be quick on one, because tuning means many small runs side by side.

All timings are from one 32-core AMD EPYC virtual machine, with other work running (load 8 to 34), so variants were always
timed side by side. "The short run" is `cup-final` with `ramp_s = 4`, `score_from_s = 10` and `duration_s = 25`:
`layermesh sim short.toml --viewers 1500 --cores 1`, with the first version of the peer (a2e34a1).

## Time is kept at the hub

The usual way is a window as long as the least one-way delay, 10 ms here, in which every node runs alone. But a pair's round
trip is the mean of two draws, so the network is a star: each node has a *leg* of a quarter of its draw. Once everything that
passes the hub before T is known, a node with leg d can run to T+d, and cannot affect the hub before T+2d. It needs a visit only
every 2d, not every window: 45 visits a second on average, not 100, and each visit starts with a cold cache.

| the short run, three times | CPU seconds |
| --- | --- |
| visit every node in every window (`period` returns 1) | 15.1, 16.1, 15.5 |
| **visit each node every two legs** | 12.0, 14.3, 13.1 |
| the same, without huge pages | 13.4, 15.9, 14.7 |

There is no global queue. A sender files a packet under the step and shard that will need it, in its own worker's calendar, so
nothing is locked. A link's departures are strictly increasing, which makes (time, sender) a total order at each receiver; that
alone makes a run repeatable. `TestEngineAgreesWithOneQueue` holds the engine to the obvious single-queue simulator, with round
trips from 0 to 900 ms. A round trip under 2 ms is run as 2 ms, since with none there is no window at all.

## The cost is memory, and we missed our aim

The aim was 150 ns a frame for engine and link together. `go test ./internal/lab/sim -bench Frame` gives **430 ns** with 1,000
nodes and **600 ns** with 10,000, with no allocation. We had guessed that arithmetic and allocation were the things to avoid.
On this machine a dependent load takes 11 ns within the 1 MB L2 cache, 160 ns over 4 MB and 310 ns over 256 MB (210 ns with huge
pages), and even 500 peers do not fit. With the real peer the lab's own code is 27% of a profile, the product 60%, and the runtime
and libraries the rest.

| tried on the short run | result |
| --- | --- |
| read all of a node's memory (found by reflection) before each visit, to overlap the misses: 36feae4 | 15.0 s against 11.4 s. The rest of the run fell to 7.3 s, which shows what the misses cost, but the reading took 7.7 s. Reading only 2 kB or 512 bytes of each object: 13.4 s, 13.6 s |
| stage sent packets in a hot buffer, and file them in batches | 1% faster; dropped |
| that, and read only the link and its arrivals before each visit | 3% faster; dropped |
| huge pages, by advising a heap's worth of memory and freeing it | 10% faster; kept (`sim.Prepare`) |

Reading ahead [paid later](a-viewers-cpu.md), once a visit had more to do.

A viewer takes about 50 kB, packets in flight included (`GODEBUG=gctrace=1`, 5,000 viewers). One who has left keeps only its line.

## Real bytes, hashed once

Stand-in payloads would have been cheaper still, but then the simulator would run neither the real manifest nor the real check.
Blocks are full size and travel by reference. The lab's verifier verifies each segment once, when it is announced, and afterwards
vouches only for *the very same memory*; a copy, a spoiled block or a forged manifest goes through SHA-256 and Ed25519 as it would
anywhere. The checksum of what was played is short-cut by the same rule, so a peer that accepted a bad block is still caught.

## Where the link had to choose

The rules leave some things open. Each was settled against the mesh.

- A frame reaches the download bucket whole, after its last packet has left, and then takes its turn there.
- There are no resets. A node that lost a connection is silent on it, as a WebRTC endpoint without its keys would be.
- What is sent across a partition, or would queue for over 5 s, is lost, though the connection stays open.
- A handshake is six real packets, which queue and can be lost.

One mistake was caught by the fault explorer, in 5 of its first 200 seeds. An urgent packet is given its departure time at once if
it is within two packets of the wire, which saves an event for most frames. On a link throttled to 8 kbit/s that was seconds ahead,
and when the throttle ended the link reclaimed the time and was recorded sending two seconds' worth in one. The lead is now at most
50 ms, and a packet finishes at the rate that it began with.
