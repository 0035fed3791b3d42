# The swarm

**Problem.** `cup-final` on real sockets is 500 hosts of 4 cores, each with 400 viewers who send about 60,000 messages and 150 MB a second
to 499 others. Such machines were known to carry that in writes of 25 kB, to struggle at 12.5 kB, and to fail at 4 kB. A viewer may cost 2.5 ms
of CPU a second and 8 MB.

Everything here was measured on one 32-core AMD EPYC virtual machine with other work running (load 12 to 60 unless it says otherwise),
over loopback. [many-machines.md](many-machines.md) goes on from there.

## Control goes direct, under a budget of writes

Each packet may wait for company until 3 ms before its emulated arrival. `BenchmarkOneHostOf500` in `internal/lab/fabric` sends one host's traffic down 500
real connections (at df36d1d, on an idle machine, `GOMAXPROCS=4 go test -bench . -benchtime 5x`):

| | writes a second | kB a write | mean lateness | p99 |
| --- | --- | --- | --- | --- |
| direct, every deadline kept | 13,988 | 11.0 | 0 | 0 |
| control in two hops over a 23 × 22 grid | 10,838 | 14.3 | 0 | 0 |
| direct, at most 10,000 writes | 9,937 | 15.4 | 3.0 ms | 27 ms |
| **direct, at most 8,000** | 8,061 | 19.0 | 6.5 ms | 38 ms |
| direct, at most 6,000 | 6,076 | 25.0 | 14.1 ms | 58 ms |

The grid row is one host's share of a grid's writes, first hops and second; no relay was built, so it leaves out a real second hop's delay. Even so it saves only 23%,
because blocks cannot take it without doubling the bytes, and each hop has half the delay to wait in. And a lost host would cut the paths of others. A budget of writes
saves more, is one number to turn on the day, and can only make the mesh's job harder. The grid is in the benchmark at df36d1d, and was removed in 76bbd1c.

To see what the lateness costs, 50 hosts of 40 viewers were given the same traffic for each pair, and the same spacing between writes, as 500 hosts of 400
(`swarm cup-final --viewers 2000 --processes 50 --max-writes 816`, at c22a3fe):

| | efficiency | join p50 | join p99 | under 99% base |
| --- | --- | --- | --- | --- |
| `sim` | 0.875 | 1.34 s | 1.94 s | 0 |
| 50 hosts | 0.869 | 1.55 s | 2.36 s | 42 |

The skips came almost all between 170 s and 195 s, while other work took the machine's load past 100. **The record said that every host had kept up**, because its verdict
was a percentile of the whole run. It now counts bad seconds.

## A viewer's cost is cache misses

The first version took 3.47 ms and 3.8 MB (295a1bb, `cup-final` with 2,000 viewers). Sockets were expected to dominate, and system calls were a tenth of it. Most of the profile was
plain loads in the core, and copying, clearing and collecting blocks. These ran side by side, each with 400 viewers on one host, in a steady `cup-final` of 45 s
(b9afc4e has the switch for the first row):

| | CPU ms a second | MB | efficiency |
| --- | --- | --- | --- |
| a copy of each block for each viewer; viewers run every 2 ms | 3.54 | 3.8 | 0.892 |
| equal blocks share memory | 3.03 | 0.2 | 0.894 |
| the same, every 5 ms | 2.72 | 0.2 | 0.888 |
| **the same, every 10 ms** | 2.47 | 0.3 | 0.896 |

Sharing is decided by comparing every byte that came off the socket. Each viewer still hashes each block, which is a sixth of the profile. But it means that
**the memory figure is the emulator's**: a viewer that holds its own blocks takes the 3.8 MB of the first row.

Not taken: huge pages, which gave 2.37 in a separate run, too little to tell from noise (they came [later](many-machines.md#shortening-the-payload-and-nothing-else)); and replaying each round's packets at their emulated times, which would remove the 5 ms that a
round adds, but would stamp plays with a time earlier than the real one. One surprise: a library call for the process's CPU time took 1.5 ms, ten times a second, and was replaced by `getrusage`.

At 76bbd1c:

| | measured | budget |
| --- | --- | --- |
| `BenchmarkViewer` | 2.18 ms, 0.32 MB | 2.5 ms, 8 MB |
| `BenchmarkOrigin`, 200,000 joins at 7,000 a second | 0.27 cores at the peak, 104 MiB | 1 core, 1 GiB |
| `swarm cup-final --viewers 2000` | efficiency 0.929, 2.28 ms | `sim` gives 0.930 |

The origin's benchmark has 8 hosts, not 500, so it makes fewer reads and writes than it will; and its joins are plain frames, not WebSockets.
A process has a fixed cost of a tenth of a core or more in wake-ups, so hosts of 40 viewers take 6 to 7 ms for each.

## Faults are noticed by those who suffer them

There is no orchestrator to say what it did, so a host works it out. The origin syncs a heartbeat ten times a second, and its successor knows when it died. A host that
finds a second gone, and no CPU spent in it, was frozen. One that hears nothing from the origin's host, when that was up and it was not frozen, was partitioned.
Since each of these changes the record's scenario, none can pass unseen as a clean run.

Ten hosts and an origin in two network namespaces, with 400 viewers (76bbd1c): one host was cut off for 12 s, the origin was killed for 2 s, and another host was killed. The record had a
`partition` of 12.9 s, an `origin_crash` of 2.09 s, `lost_viewers = 46` and no violation. Seven viewers were under 99% base, and seven evicted: the peer of the time queued for several seconds after a partition.
An earlier attempt happened to span a 5 s pause of the whole virtual machine. No host took that for a freeze, and the record had 1,367 violations.

## One viewer in `rough`

`swarm rough --viewers 2000 --seed 301` once left one viewer under 99% of the base (7b4ef4d), and its record was not kept. We suspected the machine, which
was full. The progress lines cleared it: timers were 14 ms late. They also showed two skips between 95 s and 100 s, just after the throttle, which left the
total between 125 s and 130 s. Of the 30 viewers who leave about then, one has 2.7 Mbit/s for a stream of 2.6, and has it halved at 92 s.

So we noted the age at which each base became whole, and kept the last 20 s of any viewer who came close. Sockets made little difference to that tail: over 0.9 of the
delay, `rough` had one segment in `swarm` and none in `sim`. To see more, `scenarios/extra/narrow.toml` throttles phones with narrow downloads eight times. It skips in `sim`
too, and all 12 skips of nine seeds were by viewers whose download was halved at the time. Two things were wrong.

- **The estimate of the downlink grows after a jam whether or not it is tested**, in one trace to 125 Mbit/s on a link of 1.7. A jam could only halve it, so the way back took up to
  3.5 s, spent asking for four layers. A viewer that had never met a jam got there in one step. A cut is now limited by the last jam's rate.
- **Asking at exactly the link's rate keeps the queue**, of one or two seconds. A segment's advert, manifest and base each wait in it in turn, and so does a second request for
  a block that a throttled parent is sitting on. Behind a queue of 240 ms a viewer now asks only for the base. At first any two late adverts proved a queue, which would have let
  a liar hold its children to the base, so most parents must show it.

| `sim narrow.toml`: bases whole after | 0.8 of the delay | 0.9 | never | efficiency | worst 1% |
| --- | --- | --- | --- | --- | --- |
| seeds 1 to 3, as it was (305229b) | 195 | 29 | 7 | 0.855 | 0.843 |
| cut from the last jam | 124 | 6 | 2 | 0.860 | 0.812 |
| and only the base behind 240 ms | 71 | 3 | 0 | 0.862 | 0.827 |
| the same, behind 120 ms | 75 | 4 | 1 | 0.860 | 0.838 |
| behind 240 ms, and a second request earlier by the queue | 77 | 4 | 0 | 0.861 | 0.818 |
| seeds 4 to 9, as it was | 280 | 37 | 5 | 0.863 | 0.836 |
| **with the change of 0e3b992** | 144 | 4 | 0 | 0.867 | 0.816 |

Each count includes those to its right, and a viewer's first 12 s are left out. The price is the worst 1%. At 2,000 viewers and seed 301, `sim` went from 0.9355 to 0.9359 for `cup-final`,
and from 0.9076 to 0.9084 for `rough`. These are all the runs on sockets, and every host kept up:

| `swarm` | before: skips, and bases after 0.9 | after |
| --- | --- | --- |
| `rough`, 2,000 viewers, seed 301 | none in two runs; 1 in the one that was traced | none in two runs; 0 in the one that was traced |
| `narrow.toml`, seed 1 | 1; 7 | none; 2 |

**It is the likely cause, and not a proven one.** The failure never came again, and no viewer of the stand-in skipped twice. But of 640 throttled copies of the suspect, in `sim`, eight had
a base after 0.9 and one skipped, at the same point of the throttle. With the change, one was that late and none skipped. Copies of the next likeliest, a phone cut to 121 kbit/s of upload, were never that late.

**Left.** The last block of a base can still sit for seconds with parents whose own upload was just cut. And of the explorer's seeds 1 to 1,500, one more fails with the change:
716, where the fastest viewers lose most of their upload. That scenario was already marginal. Over 60 seeds of its own, 33 had a viewer under 99% before, and 30 do now.
