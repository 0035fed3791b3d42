# The swarm on one machine

The emulated runs behind [the swarm's design](../swarm.md), on a busy 32-core machine.

## What lateness costs

To see what the lateness costs, 50 hosts of 40 viewers were given the same traffic for each pair, and the same spacing between writes, as 500 hosts of
400 (`swarm cup-final --viewers 2000 --processes 50 --max-writes 816`, at c22a3fe):

| | efficiency | join p50 | join p99 | under 99% base |
| --- | --- | --- | --- | --- |
| `sim` | 0.875 | 1.34 s | 1.94 s | 0 |
| 50 hosts | 0.869 | 1.55 s | 2.36 s | 42 |

The skips came almost all between 170 s and 195 s, while other work took the machine's load past 100.

## Costs

At 76bbd1c:

| | measured | budget |
| --- | --- | --- |
| `BenchmarkViewer` | 2.18 ms, 0.32 MB | 2.5 ms, 8 MB |
| `BenchmarkOrigin`, 200,000 joins at 7,000 a second | 0.27 cores at the peak, 104 MiB | 1 core, 1 GiB |
| `swarm cup-final --viewers 2000` | efficiency 0.929, 2.28 ms | `sim` gives 0.930 |

The origin's benchmark has 8 hosts, not 500, so it makes fewer reads and writes than it will; and its joins are plain frames, not WebSockets.
A process has a fixed cost of a tenth of a core or more in wake-ups, so hosts of 40 viewers take 6 to 7 ms for each.

## Faults

Ten hosts and an origin in two network namespaces, with 400 viewers (76bbd1c): one host was cut off for 12 s, the origin was killed for 2 s, and
another host was killed. The record had a `partition` of 12.9 s, an `origin_crash` of 2.09 s, `lost_viewers = 46` and no violation. Seven viewers were
under 99% base, and seven evicted: the peer of the time queued for several seconds after a partition. An earlier attempt happened to span a 5 s pause
of the whole virtual machine. No host took that for a freeze, and the record had 1,367 violations.

## One viewer in `rough`

For [the estimate of the download](../bandwidth-estimation.md#the-download). The failing run's record was not kept. Its timers were 14 ms
late, and it had two skips between 95 s and 100 s, just after the throttle, by a viewer who left between 125 s and 130 s. Of the 30 who leave about
then, one has 2.7 Mbit/s for a stream of 2.6, and has it halved at 92 s. Over 0.9 of the delay, `rough` had one base in `swarm` and none in `sim`.
`narrow.toml` throttles narrow downloads eight times.

| `sim narrow.toml`: bases whole after | 0.8 of the delay | 0.9 | never | efficiency | worst 1% |
| --- | --- | --- | --- | --- | --- |
| seeds 1 to 3, as it was (305229b) | 195 | 29 | 7 | 0.855 | 0.843 |
| cut from the last jam | 124 | 6 | 2 | 0.860 | 0.812 |
| and only the base behind 240 ms | 71 | 3 | 0 | 0.862 | 0.827 |
| the same, behind 120 ms | 75 | 4 | 1 | 0.860 | 0.838 |
| behind 240 ms, and a second request earlier by the queue | 77 | 4 | 0 | 0.861 | 0.818 |
| seeds 4 to 9, as it was | 280 | 37 | 5 | 0.863 | 0.836 |
| **with the change of 0e3b992** | 144 | 4 | 0 | 0.867 | 0.816 |

Each count includes those to its right, and a viewer's first 12 s are left out. The price is the worst 1%. At 2,000 viewers and seed 301, `sim` went
from 0.9355 to 0.9359 for `cup-final`, and from 0.9076 to 0.9084 for `rough`. These are all the runs on sockets, and every host kept up:

| `swarm` | before: skips, and bases after 0.9 | after |
| --- | --- | --- |
| `rough`, 2,000 viewers, seed 301 | none in two runs; 1 in the one that was traced | none in two runs; 0 in the one that was traced |
| `narrow.toml`, seed 1 | 1; 7 | none; 2 |

**It is the likely cause, and not a proven one.** The failure never came again, and no viewer of the stand-in skipped twice. But of 640 throttled
copies of the suspect, in `sim`, eight had a base after 0.9 and one skipped, at the same point of the throttle. With the change, one was that late and
none skipped. Copies of the next likeliest, a phone cut to 121 kbit/s of upload, were never that late.

**Left.** The last block of a base can still sit for seconds with parents whose own upload was just cut. And of the explorer's seeds 1 to 1,500, one
more fails with the change: 716, where the fastest viewers lose most of their upload. That scenario was already marginal. Over 60 seeds of its own, 33
had a viewer under 99% before, and 30 do now.
