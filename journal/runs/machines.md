# Results on many machines

Every run that was made on rented machines, whatever came of it. The figures are from a second scorer, written apart from ours, and are defined in
[lab.md](../../docs/developers/lab.md); [swarm.md](../../docs/developers/swarm.md) says how to run one, and [the journal](../swarm.md) what was learned.

The machines are virtual, with AMD EPYC processors and 4 GiB a core. Their traffic passes through tunnels that use their own cores,
with packets of up to 60,000 bytes, and their speed varies from one to another and from run to run. Each figure is from one run.
The origin has a machine to itself. Except in runs K to N, a viewers' machine has 4 cores and payloads are full size.

"From outside" is the provider's reading of a machine over about half a minute at full load, tunnels included. Where runs went
side by side, it is the median of all the machines then rented. Bytes are from the kernels' counters of the network interface,
so they leave out what a machine sends to itself, and what a lost host had sent.

## The main runs again, at 974e4ec

Runs A to N are from before the present core and protocol, so three of them were repeated. Each was made once, with `--seed 501`, on which
nothing was tuned, at full payload and 100 viewers a core. The machines were not screened. **All three held.**

    layermesh swarm cup-final --viewers N --seed 501 --hosts LIST --rank R --out DIR --data DISK

- **O** repeats [J](#faults-from-outside). In halftime, at about 148 s, three of the 30 machines were destroyed. At 158 s the origin's power was cut, and it was back
  2.27 s later. It is held to no violation and no survivor under 99% base. No survivor skipped a segment.
- **P** repeats [D](#the-climb), and is held to all of `cup-final`'s targets. Nobody skipped a segment. Its one host that fell behind, in four seconds,
  was on the machine that lost most processor time to its hypervisor: 274 s, where the median lost about 20.
- **Q** repeats [I](#faults-from-outside) on half the machines, so each fault hits twice the share of the audience, and is held as O is. One host was frozen for 5 s at 90 s, and one for 20 s at 166 s.
  Two were cut off together for 17 s at 110 s, and one for 5 s at 206 s. Two were killed, at about 140 s and 196 s. The 2,021 viewers who were frozen or cut off
  skipped 18,995 segments, which the score excuses; the other 1,659 skipped none. The two hosts that fell behind are the two that were frozen.

|  | O | P | Q |
| --- | --- | --- | --- |
| commit | 974e4ec | 974e4ec | 974e4ec |
| machines of viewers, a host on each | 30 | 64 | 10 |
| `--viewers` | 12,000 | 25,600 | 4,000 |
| CPU from outside, median | 59%, at most 67% | 64%, at most 71% | 55%, at most 57% |
| memory from outside | 2% | 2% | 2% |
| GB sent, by the kernels | 870 | 2,125 | 217 |
| a machine's writes a second, whole run | 1,578 | 2,927 | 751 |
| hosts that kept up | 28 of 28 | 64 of 65 | 7 of 9 |
| worst host's packet lag, p99 | 0 ms | 37 ms | 0 ms |
| a viewer's CPU, ms a second | 1.74 | 1.80 | 1.58 |
| origin at its peak | 0.19 cores, 52 MB | 0.22 cores, 66 MB | 0.22 cores, 48 MB |
| `base_on_time` | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 |
| `cover_min` | 8.46928 | 8.48726 | 8.51723 |
| `efficiency` | 0.926367 | 0.93497 | 0.913169 |
| `efficiency_worst_10s` | 0.855867 | 0.925403 | 0.853299 |
| `evicted` | 0 | 0 | 0 |
| `join_p50_s` | 1.488 | 1.488 | 1.556 |
| `join_p99_s` | 3.591 | 2.235 | 2.354 |
| `lost_viewers` | 1380 | 0 | 920 |
| `mean_kbps` | 3155.03 | 3179.77 | 3141.41 |
| `neighbours_fast_tenth` | 92.612 | 92.1932 | 92.7309 |
| `neighbours_slow_half` | 21.2631 | 21.3013 | 21.3422 |
| `off_air_s` | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 |
| `switches_per_min` | 0.511974 | 0.0974688 | 1.32376 |
| `upload_use_fast_tenth` | 0.981097 | 0.989873 | 0.946549 |
| `upload_use_slow_half` | 0.948651 | 0.952842 | 0.881093 |
| `viewers` | 12420 | 29440 | 3680 |
| `viewers_under_99` | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 |
| `worst_1pct` | 0.995338 | 1 | 0.946387 |
| verdict | **holds** | **holds** | **holds** |

Each was read from outside at 100 to 120 s, before any host was lost. The medians include the origin's machine, of 2 cores, and one that was simulating.
The power cuts of the real origin, and the runs of 200,000 with shortened payloads, were not repeated.

![Layers played in run O](img/machines-repeat-halftime-layers.svg)

![Efficiency in run P](img/machines-repeat-efficiency.svg)

## The full payload has not been carried at 200,000

The largest audience that has carried it is **25,600, on 64 machines** (run D, and again run P): 2.1 TB in four minutes, every target met, and
an efficiency of 0.935 both times. For 200,000, `sim` gives 0.934 at both commits.

The reason is our budget; nothing showed it to be impossible. Runs A to H predicted success, and 490 machines were ordered for d136eb6. They took
19 minutes to start, where we had allowed six, and starting is paid for. That spent about 660 of the 780 core-hours set aside for these runs, and left less than the run
itself needs, so they were given back unused. Nothing is known about the swarm on more than 81 machines, or at more than a seventh of the 650 Gbps.

## 200,000 on real sockets, with shortened payloads

The whole of `cup-final` was run twice, with [64 bytes of each block on the sockets](../../docs/developers/swarm.md#shortened-payloads). Each time its viewers sent
eight billion messages, none of which a host dropped, and each viewer verified every block at full size. **The first run fell short, and the second, on
screened machines, held.** Both are within 0.003 of `sim`'s efficiency, and neither had a violation.

    layermesh swarm cup-final --short-payloads --hosts @hosts --rank R --max-writes 4500 --out runs/n

**Run M** missed one target: 598 of its 230,000 viewers got under 99% of base.
All 3,562 skips in the record are those of one host's viewers; the other 79 hosts' viewers skipped nothing. That machine's kernel counted 918 s of processor
time taken away by its hypervisor, against 798 s that it got to use, where the median machine lost 50 s. The host was behind in 203 seconds of the 240, and
its timers were up to 677 ms late. Each skip came 0.2 to 0.55 s after the viewer should have been woken to play.

**Run N** met every target, and no viewer skipped a segment. By a rule fixed beforehand, 83 new machines each ran 2,600 viewers for 22 s, and the eight
that lost most time to their hypervisors (16 s to 38 s) were left out. Rank 0 was a machine that we already had, and neither it nor the origin's was screened.
Four hosts still fell behind, the worst in 23 seconds, with timers up to 262 ms late. N is at a slightly later commit, so the screening is not all that changed.

| all with shortened payloads | K | L | **M** | **N** |
| --- | --- | --- | --- | --- |
| commit | 0c34e56 | 0c34e56 | 22722d7 | 84df7ad |
| machines of viewers, 8 cores each | 4 | 4 | 80 | 76 |
| hosts on each | 4 | 1 | 1 | 1 |
| viewers on each | 3,125 | 2,500 | 2,500 | 2,632 |
| CPU from outside, median | 65% | not read | 58% and 64% | 66% |
| memory from outside | 6% | not read | 2% and 3% | 3% |
| GB sent, by the kernels | 24 | 19 | 513 | 511 |
| a machine's writes a second, whole run | 3,798 | 299 | 4,533 | 4,437 |
| hosts that kept up | 17 of 17 | 5 of 5 | 76 of 81 | 73 of 77 |
| worst host's packet lag, p99 | 1 ms | 0 ms | 121 ms | 15 ms |
| a viewer's CPU, ms a second | 1.25 | 1.21 | 1.39 | 1.38 |
| origin at its peak | 0.17 cores, 95 MB | 0.17 cores, 142 MB | 0.30 cores, 163 MB | 0.27 cores, 164 MB |
| `base_on_time` | 1 | 1 | 0.999929 | 1 |
| `base_worst_segment` | 1 | 1 | 0.99737 | 1 |
| `cover_min` | 8.64065 | 8.59336 | 8.53958 | 8.53958 |
| `efficiency` | 0.936017 | 0.936388 | 0.931464 | 0.933113 |
| `efficiency_worst_10s` | 0.929179 | 0.925591 | 0.924398 | 0.925169 |
| `evicted` | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.493 | 1.483 | 1.496 | 1.493 |
| `join_p99_s` | 2.193 | 2.233 | 2.257 | 2.206 |
| `lost_viewers` | 0 | 218500 | 0 | 0 |
| `mean_kbps` | 3241.84 | 3235.13 | 3185.12 | 3190.76 |
| `neighbours_fast_tenth` | 93.6118 | 92.6389 | 93.1139 | 92.9523 |
| `neighbours_slow_half` | 21.3489 | 21.4146 | 21.4286 | 21.3932 |
| `off_air_s` | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 |
| `switches_per_min` | 0.0797356 | 0.0985637 | 0.11651 | 0.0956679 |
| `upload_use_fast_tenth` | 0.989829 | 0.990134 | 0.986699 | 0.98852 |
| `upload_use_slow_half` | 0.947436 | 0.949421 | 0.938396 | 0.938263 |
| `viewers` | 14375 | 11500 | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 | 598 | 0 |
| `violations` | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 1 |
| verdict | holds | holds, but for those absent on purpose | **falls short** | **holds** |

K and L are the rehearsals. K had nearly M's links on each machine, more viewers, and `GOGC=400`. L was 4 of M's 80 hosts, with the rest left out. Before them,
10,000 viewers ran for 45 s on the same machines, to be profiled: every host kept up, and our own scorer gave 0.890, which at that length is mostly the climb from a cold start.
M was read from outside at about 90 s and 170 s, and N at about 115 s. The medians include seven machines that were simulating, and for N five.

![Efficiency in run N, with shortened payloads](img/machines-shortened-efficiency.svg)

![Layers played in run N, with shortened payloads](img/machines-shortened-layers.svg)

![Base segments missed in run M, with shortened payloads](img/machines-shortened-base-missed.svg)

## The climb

`cup-final` at 100 viewers a core, held to all its targets. B repeats A with Reno for BBR on the hosts' links.

|  | A | B | C | D |
| --- | --- | --- | --- | --- |
| commit | 312c2fe | d5c48f7 | d5c48f7 | c717c28 |
| machines of viewers | 4 | 4 | 16 | 64 |
| hosts on each | 1 | 1 | 1 | 1 |
| `--viewers` | 1,600 | 1,600 | 6,400 | 25,600 |
| CPU from outside, median | not read | not read | 58%, at most 72% | 68% |
| memory from outside | under 5% | under 5% | at most 5% | 2% |
| GB sent, by the kernels | 102 | 103 | 506 | 2,140 |
| a machine's writes a second, whole run | 448 | 449 | 1,066 | 2,949 |
| hosts that kept up | 1 of 5 | 1 of 5 | 12 of 17 | 65 of 65 |
| worst host's packet lag, p99 | 46 ms | 48 ms | 0 ms | 2 ms |
| a viewer's CPU, ms a second | 1.32 | 1.31 | 1.58 | 1.72 |
| origin at its peak | 0.12 cores, 44 MB | 0.10 cores, 44 MB | 0.17 cores, 48 MB | 0.20 cores, 63 MB |
| `base_on_time` | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 |
| `cover_min` | 8.49166 | 8.49166 | 8.4326 | 8.53099 |
| `efficiency` | 0.934508 | 0.935042 | 0.935111 | 0.934912 |
| `efficiency_worst_10s` | 0.922269 | 0.923534 | 0.920104 | 0.928246 |
| `evicted` | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.753 | 1.509 | 1.631 | 1.644 |
| `join_p99_s` | 2.261 | 2.255 | 2.379 | 2.351 |
| `lost_viewers` | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3194.81 | 3196.64 | 3180.1 | 3202.29 |
| `neighbours_fast_tenth` | 90.9307 | 91.1016 | 92.8068 | 93.3935 |
| `neighbours_slow_half` | 21.4205 | 21.4755 | 21.4985 | 21.4051 |
| `off_air_s` | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 |
| `switches_per_min` | 0.137329 | 0.137558 | 0.120872 | 0.0879967 |
| `upload_use_fast_tenth` | 0.989444 | 0.991309 | 0.989253 | 0.987928 |
| `upload_use_slow_half` | 0.97325 | 0.979836 | 0.957207 | 0.951827 |
| `viewers` | 1840 | 1840 | 7360 | 29440 |
| `viewers_under_99` | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 |
| `worst_1pct` | 0.989554 | 0.989423 | 1 | 1 |
| verdict | holds | holds | holds | holds |

The hosts that fell behind in A to C had the processor time that they needed. Now and then a link between two machines stalls for
100 ms or more, and with few links each is over 1% of a host's packets.

## Rehearsals for 500 hosts

Several hosts on each machine give it as many connections as it will have among 500, at the same traffic for each.

- **E** is `cup-final`, with 546 links and at most 8,000 writes a second on a machine.
- **F** tries only the start and the gathering of the record among 513 hosts: 45 s, two viewers a host, no limit on writes.
- **G** and **H** are `cup-final`'s audience for 100 s, with 435 links on a machine, and at most 8,000 and 5,220 writes a second.
  In H a tenth of the audience is replaced.

F, G and H have no targets but the promises. F and G have no arrivals to time, and F is too short for `worst_1pct`.

|  | E | F | G | H |
| --- | --- | --- | --- | --- |
| commit | 312c2fe | c717c28 | c717c28 | c717c28 |
| machines of viewers | 11 | 64 | 48 | 48 |
| hosts on each | 7 | 8 | 3 | 3 |
| `--viewers` | 4,400 | 1,024 | 19,200 | 19,200 |
| CPU from outside, median | 78%, at most 89% | not read | 87% | 77% |
| memory from outside | at most 5% | not read | 3% | 3% |
| GB sent, by the kernels | 340 | 20 | 681 | 675 |
| a machine's writes a second, whole run | 7,783 | 9,899 | 8,082 | 5,341 |
| hosts that kept up | 71 of 78 | 513 of 513 | 142 of 145 | 145 of 145 |
| worst host's packet lag, p99 | 46 ms | 23 ms | 129 ms | 59 ms |
| a viewer's CPU, ms a second | 2.77 | 54.61 | 2.51 | 2.23 |
| origin at its peak | 0.18 cores, 54 MB | 0.23 cores, 60 MB | 0.17 cores, 64 MB | 0.15 cores, 67 MB |
| `base_on_time` | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 |
| `cover_min` | 8.49736 | 8.67384 | 8.55807 | 8.54226 |
| `efficiency` | 0.932902 | 0.881459 | 0.936782 | 0.930834 |
| `efficiency_worst_10s` | 0.921631 | 0.810123 | 0.9345 | 0.922279 |
| `evicted` | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.752 | 0 | 0 | 1.852 |
| `join_p99_s` | 2.392 | 0 | 0 | 2.564 |
| `lost_viewers` | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3180.74 | 3058.25 | 3206.82 | 3188.49 |
| `neighbours_fast_tenth` | 91.8821 | 89.0183 | 92.8124 | 90.92 |
| `neighbours_slow_half` | 21.4488 | 22.3984 | 21.8859 | 21.6385 |
| `off_air_s` | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 |
| `switches_per_min` | 0.102056 | 1.25859 | 0.0275521 | 0.178837 |
| `upload_use_fast_tenth` | 0.988269 | 0.951724 | 0.96779 | 0.960887 |
| `upload_use_slow_half` | 0.951224 | 0.795193 | 0.883818 | 0.876043 |
| `viewers` | 5060 | 1024 | 19200 | 21120 |
| `viewers_under_99` | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 |
| `worst_1pct` | 0.992308 | 0 | 1 | 1 |
| verdict | holds | holds | holds | holds |

## The cost of a viewer

`layermesh swarm cup-final --viewers 2000`, at full payload, on a machine of 32 cores that ran nothing else. The
[baseline](../00-baseline.md) and 496ac81 took turns, three runs each, in the order shown. None was left out, and every host kept up.

| | baseline (560d88e) | 496ac81 | ratio of medians |
| --- | --- | --- | --- |
| a viewer's CPU, ms a second | 2.16, 2.18, 2.05 | 1.78, 1.83, 1.70 | 0.82 |
| the machine's CPU seconds, from outside | 1,065, 1,068, 1,017 | 909, 930, 867 | 0.85 |
| a viewer's memory, MB | 3.86, 3.89, 3.89 | 0.31, 0.31, 0.31 | 0.08 |
| `efficiency`, by our own scorer | 0.874, 0.874, 0.876 | 0.935, 0.935, 0.935 | |

CPU is the viewers' hosts' `cpu_s`, over 420,000 viewer-seconds, and memory is their `peak_memory_bytes` over their `peak_viewers`. Both are the
emulator's as well as the viewer's. **The fall in memory is the emulator's alone:** its viewers now share equal blocks, and a real one holds its own.

The same again at cd9d8ff, on another such machine: 1.77, 2.04 and 1.62 ms, against the baseline's 2.26, 2.57 and 2.50; and from outside, 906, 1,016 and 868 CPU seconds against 1,104, 1,190 and 1,235.
Memory and efficiency were as above. The machine was short of CPU during the second pair, in which the baseline left 30 viewers under 99%.

And at 151ec4d, on a slower one: 2.45, 2.42 and 2.40 ms, against the baseline's 3.68, 3.05 and 3.12; and from outside, 1,231, 1,215 and 1,193 CPU seconds against 1,762, 1,479 and 1,500.
The ratio is much as before, but on this machine a viewer only just fits its 2.5 ms. Memory and efficiency were as above, and every host kept up.

On the first machine, at 496ac81, with `go test -run '^$' -bench . -benchtime 1x -count 3 ./internal/lab/swarm`:

| | three runs | budget |
| --- | --- | --- |
| `BenchmarkViewer`: CPU, ms a second | 1.46, 1.35, 1.59 | 2.5 |
| `BenchmarkViewer`: MB | 0.30, 0.30, 0.30 | 8 |
| `BenchmarkOrigin`, 200,000 joins at 7,000 a second: cores at the peak | 0.23, 0.19, 0.19 | 1 |
| `BenchmarkOrigin`: MiB | 104, 105, 105 | 1,024 |

## Faults from outside

Both runs are `cup-final`, made once, and held to no violation and no survivor under 99% base. [Q and O](#the-main-runs-again-at-974e4ec) repeat them at a later commit.

- **I.** One host was frozen for 5 s at 90 s, and one for 20 s at 166 s. Two were cut off together for 16 s at 110 s, and one for
  4.5 s at 206 s. Two were killed, at about 140 s and 196 s.
- **J.** In halftime, at about 151 s, three of the 30 machines were destroyed. At 159 s the origin's power was cut, and it was back
  2.27 s later. Base was never missed, though quality dipped: the worst ten seconds are below a quiet `cup-final`'s target of 0.85.

|  | I | J |
| --- | --- | --- |
| commit | c717c28 | c717c28 |
| machines of viewers | 20 | 30 |
| hosts on each | 1 | 1 |
| `--viewers` | 8,000 | 12,000 |
| CPU from outside, median | 62% | 62% |
| memory from outside | 3% | 3% |
| GB sent, by the kernels | 551 | 883 |
| a machine's writes a second, whole run | 1,175 | 1,571 |
| hosts that kept up | 12 of 19 | 28 of 28 |
| worst host's packet lag, p99 | 0 ms | 1 ms |
| a viewer's CPU, ms a second | 1.58 | 1.65 |
| origin at its peak | 0.16 cores, 50 MB | 0.15 cores, 51 MB |
| `base_on_time` | 1 | 1 |
| `base_worst_segment` | 1 | 1 |
| `cover_min` | 8.45548 | 8.6202 |
| `efficiency` | 0.92888 | 0.913977 |
| `efficiency_worst_10s` | 0.908599 | 0.798134 |
| `evicted` | 0 | 0 |
| `join_p50_s` | 1.603 | 1.657 |
| `join_p99_s` | 2.402 | 3.923 |
| `lost_viewers` | 920 | 1380 |
| `mean_kbps` | 3179.57 | 3161.65 |
| `neighbours_fast_tenth` | 93.5048 | 93.4415 |
| `neighbours_slow_half` | 21.4197 | 21.4599 |
| `off_air_s` | 0 | 0 |
| `queued_share` | 0 | 0 |
| `switches_per_min` | 0.48104 | 0.965636 |
| `upload_use_fast_tenth` | 0.971454 | 0.977674 |
| `upload_use_slow_half` | 0.938733 | 0.943768 |
| `viewers` | 8280 | 12420 |
| `viewers_under_99` | 0 | 0 |
| `violations` | 0 | 0 |
| `worst_1pct` | 0.997193 | 0.989744 |
| verdict | holds | holds |

![Layers played in run J](img/machines-halftime-layers.svg)

### The origin's power, cut 21 times

The real `layermesh origin` (d5c48f7) took 420 segments through its ingest, and 30 real `layermesh watch` processes on three other
machines played them over WebRTC. A cut killed the origin and dropped every write that it had not synced. Cuts came at random, 6 to 18 s
after each restart; 14 lasted 1 to 3 s, and seven lasted 10 s. The disk was slowed until a save took 200 ms, so that cuts would fall inside
some. The encoder showed no receipts, which left the disk as the origin's only memory of it.

| checked | found |
| --- | --- |
| The cuts were real | A file written beside the origin's without syncing lost bytes in all 21. One cut left a segment written but not yet named, and two a saved one that the encoder had not been told of. |
| Nothing lost | Before each restart, the last 25 acknowledged segments were on the disk, byte for byte, under their numbers and due times: 525 of 525. |
| Nothing renumbered or reused | The segments were numbered 1 to 420. The 44 that were handed over again after a restart got the same numbers and due times. |
| What viewers played | 10,290 plays, each with the encoder's SHA-256 and due time, in order, with none late and no gap unreported. All 30 viewers lasted to the end. |
| What it cost | The short cuts, nothing. Each long one, 11 or 12 segments, which were skipped and reported: the origin listens for 3 s after so long away, and the slow disk then had a backlog to save. |

## Hostile, rough and overloaded audiences on real sockets

`layermesh swarm NAME --viewers 2000` at c42852f, each on one machine of 8 cores, held to its scenario's targets.

|  | `overload` | `rough` | `hostile` | `overload` at 9a6e759 |
| --- | --- | --- | --- | --- |
| hosts that kept up | 6 of 6 | 6 of 6 | 6 of 6 | 6 of 6 |
| `base_on_time` | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 |
| `cover_min` | 1.10241 | 7.58318 | 8.47375 | 1.10241 |
| `efficiency` | 0.763818 | 0.901467 | 0.800415 | 0.763371 |
| `efficiency_worst_10s` | 0.701778 | 0.780713 | 0.768341 | 0.707887 |
| `evicted` | 0 | 0 | 0 | 0 |
| `join_p50_s` | 8.021 | 1.754 | 1.754 | 8.038 |
| `join_p99_s` | 8.743 | 2.364 | 2.358 | 8.745 |
| `lost_viewers` | 0 | 0 | 0 | 0 |
| `mean_kbps` | 355.361 | 3077.79 | 2748.92 | 355.153 |
| `neighbours_fast_tenth` | 24.2224 | 92.5473 | 106.044 | 24.2566 |
| `neighbours_slow_half` | 16.2612 | 21.3984 | 23.0893 | 16.3203 |
| `off_air_s` | 0 | 0 | 0 | 0 |
| `queued_share` | 0.123507 | 0 | 0 | 0.122759 |
| `switches_per_min` | 0.706227 | 1.86541 | 0.747174 | 0.678093 |
| `upload_use_fast_tenth` | 0.981582 | 0.963809 | 0.991096 | 0.982458 |
| `upload_use_slow_half` | 0.741695 | 0.952417 | 0.980131 | 0.746011 |
| `viewers` | 4000 | 2300 | 2300 | 4000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 0.957013 | 0.976136 | 1 |
| verdict | holds | holds | holds | holds |

At 7b4ef4d, with `--seed 301`, on one busy machine of 32 cores; every host kept up. The record of the first `rough` was not kept, and the other two were run to trace its one viewer.

|  | `overload` | `hostile` | `rough` | `rough` again | and again |
| --- | --- | --- | --- | --- | --- |
| `base_on_time` | 1 | 1 | 0.999994 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 0.9995 | 1 | 1 |
| `cover_min` | 1.10424 | 8.70985 | 7.37438 | 7.37438 | 7.37438 |
| `efficiency` | 0.783733 | 0.860831 | 0.893486 | 0.897691 | 0.892749 |
| `efficiency_worst_10s` | 0.746818 | 0.843194 | 0.778747 | 0.757998 | 0.745236 |
| `evicted` | 0 | 0 | 0 | 0 | 0 |
| `join_p50_s` | 8.016 | 1.558 | 1.754 | 1.755 | 1.756 |
| `join_p99_s` | 8.745 | 2.169 | 2.36 | 2.386 | 2.556 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 365.299 | 3029.34 | 2987.76 | 2996.34 | 2986.71 |
| `neighbours_fast_tenth` | 24.054 | 115.773 | 91.0233 | 90.9743 | 90.9436 |
| `neighbours_slow_half` | 16.2653 | 24.2979 | 21.4783 | 21.4866 | 21.4919 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0.101016 | 0 | 0 | 0 | 0 |
| `switches_per_min` | 0.754076 | 0.157144 | 2.37832 | 1.74675 | 2.30013 |
| `upload_use_fast_tenth` | 0.969242 | 0.991174 | 0.959236 | 0.961696 | 0.959818 |
| `upload_use_slow_half` | 0.822341 | 0.98136 | 0.948239 | 0.952558 | 0.948201 |
| `viewers` | 4000 | 2300 | 2300 | 2300 | 2300 |
| `viewers_under_99` | 0 | 0 | 1 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 0.985897 | 0.952851 | 0.957446 | 0.9513 |
| verdict | holds | holds | **falls short** | holds | holds |

At aeaf719, with the same seed and machine; every host kept up. At 7e84d29 the three held too, at 0.783, 0.861 and 0.890.

|  | `overload` | `hostile` | `rough` |
| --- | --- | --- | --- |
| `base_on_time` | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 |
| `cover_min` | 1.10424 | 8.70985 | 7.37438 |
| `efficiency` | 0.783131 | 0.860545 | 0.89644 |
| `efficiency_worst_10s` | 0.749089 | 0.843753 | 0.753078 |
| `evicted` | 0 | 0 | 0 |
| `join_p50_s` | 7.981 | 1.555 | 1.754 |
| `join_p99_s` | 8.75 | 2.168 | 2.549 |
| `lost_viewers` | 0 | 0 | 0 |
| `mean_kbps` | 365.018 | 3028.33 | 2994.7 |
| `neighbours_fast_tenth` | 24.0429 | 116.064 | 90.8771 |
| `neighbours_slow_half` | 16.1789 | 24.1897 | 21.4676 |
| `off_air_s` | 0 | 0 | 0 |
| `queued_share` | 0.103527 | 0 | 0 |
| `switches_per_min` | 0.785301 | 0.141307 | 1.78099 |
| `upload_use_fast_tenth` | 0.972365 | 0.991142 | 0.95932 |
| `upload_use_slow_half` | 0.81166 | 0.981088 | 0.952409 |
| `viewers` | 4000 | 2300 | 2300 |
| `viewers_under_99` | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 |
| `worst_1pct` | 1 | 0.987912 | 0.955437 |
| verdict | holds | holds | holds |

## Simulations at full size

`layermesh sim NAME` with 200,000 viewers, each on a machine of 8 cores, held to its scenario's targets.
The commits are in order. No run that left a record had a violation. `hostile` never finished on these machines; the latest runs, below the table, were made elsewhere.

| efficiency and verdict | c717c28 | d136eb6 | 92613bb | c42852f | 9a6e759 | 22722d7, seed 201 |
| --- | --- | --- | --- | --- | --- | --- |
| `cup-final` | 0.934, holds | 0.934, holds | not run | stopped at 63 s: its machine was too slow for the time left | not run | 0.933, holds |
| `plenty` | 1.000, holds | 1.000, holds | not run | 1.000, holds | not run | 1.000, holds |
| `herd` | 0.918, holds | 0.917, holds | not run | 0.917, holds | not run | 0.916, holds |
| `fast-exodus` | 0.947, holds | 0.947, holds | not run | 0.947, holds | not run | stopped: a slow machine |
| `base-only` | 0.770, **falls short**: 19 under 99% | 0.770, **falls short**: 11 under 99% | 0.770, **falls short**: 110 under 99% | stopped, for 9a6e759 | 0.770, **falls short**: 3 under 99% | 0.771, holds |
| `overload` | 0.653, **falls short**: efficiency, 229,516 under 99%, 19,445 evicted | 0.727, **falls short**: 15 under 99%, 97 evicted | 0.708, **falls short**: 320 under 99%, 195 evicted | stopped, for 9a6e759 | 0.728, **falls short**: 17 under 99%, 121 evicted | 0.762, **falls short**: 1 under 99% |
| `rough` | 0.894, **falls short**: 35 under 99% | 0.900, holds | not run | not run | not run | stopped: a slow machine |
| `hostile` | no record | stopped at 227 s, out of time | not run | not run | not run | not run |

### At 76b3a97

With `--seed 602`, once each, on a shared machine of 32 cores.

|  | `cup-final` | `hostile` |
| --- | --- | --- |
| `base_on_time` | 1 | 1 |
| `base_worst_segment` | 1 | 1 |
| `cover_min` | 8.55034 | 8.55345 |
| `efficiency` | 0.934192 | 0.838701 |
| `efficiency_worst_10s` | 0.926712 | 0.827807 |
| `evicted` | 0 | 0 |
| `join_p50_s` | 1.418 | 1.5 |
| `join_p99_s` | 2.144 | 2.267 |
| `lost_viewers` | 0 | 0 |
| `mean_kbps` | 3196.7 | 2871.63 |
| `neighbours_fast_tenth` | 92.768 | 136.766 |
| `neighbours_slow_half` | 21.2654 | 25.2107 |
| `off_air_s` | 0 | 0 |
| `queued_share` | 0 | 0 |
| `switches_per_min` | 0.0958771 | 0.146379 |
| `upload_use_fast_tenth` | 0.98945 | 0.987705 |
| `upload_use_slow_half` | 0.948073 | 0.972074 |
| `viewers` | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 |
| `violations` | 0 | 0 |
| `worst_1pct` | 1 | 1 |
| verdict | holds | holds |

### At 974e4ec and 1cfe22e

With `--seed 501`, once each. `cup-final` had a rented machine of 8 cores; the rest shared one of 32.

|  | `cup-final` | `overload` | `rough` | `hostile` | `base-only` | `herd` | `fast-exodus` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| commit | 974e4ec | 974e4ec | 974e4ec | 974e4ec | 1cfe22e | 1cfe22e | 1cfe22e |
| `base_on_time` | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
| `cover_min` | 8.54348 | 1.0631 | 7.36333 | 8.54614 | 1.29701 | 4.9172 | 5.18421 |
| `efficiency` | 0.934167 | 0.757461 | 0.904528 | 0.842871 | 0.77019 | 0.915314 | 0.945358 |
| `efficiency_worst_10s` | 0.926156 | 0.721921 | 0.800197 | 0.833875 | 0.769838 | 0.906495 | 0.896878 |
| `evicted` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.42 | 8.152 | 1.67 | 1.496 | 8.23 | 1.422 | 1.438 |
| `join_p99_s` | 2.15 | 8.876 | 2.528 | 2.275 | 8.738 | 2.088 | 2.172 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3197.06 | 338.447 | 3032.95 | 2884.22 | 400 | 1803.51 | 2554.95 |
| `neighbours_fast_tenth` | 92.625 | 25.5679 | 91.7154 | 136.806 | 32.9524 | 59.1477 | 96.3477 |
| `neighbours_slow_half` | 21.2376 | 17.0039 | 21.4016 | 25.1384 | 14.897 | 21.6479 | 21.4148 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0.153853 | 0 | 0 | 0 | 0 | 0 |
| `switches_per_min` | 0.0986079 | 0.120912 | 1.53274 | 0.141999 | 0.0532636 | 0.844854 | 0.618305 |
| `upload_use_fast_tenth` | 0.98931 | 0.92697 | 0.958428 | 0.987448 | 0.903488 | 0.987829 | 0.983262 |
| `upload_use_slow_half` | 0.948842 | 0.779101 | 0.954674 | 0.9678 | 0.821057 | 0.957557 | 0.958666 |
| `viewers` | 230000 | 400000 | 230000 | 230000 | 230000 | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 0.981341 | 0.997669 | 1 | 1 | 1 |
| verdict | holds | holds | holds | holds | holds | holds | holds |

### At aeaf719

With `--seed 401`, two at a time on one machine of 32 cores. `cup-final` and `overload` had been begun at 7e84d29 too, and were stopped when `hostile` fell short there.

|  | `cup-final` | `base-only` | `overload` | `hostile` | `hostile` at 7e84d29 | `rough` at 7e84d29 |
| --- | --- | --- | --- | --- | --- | --- |
| `base_on_time` | 1 | 1 | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 0.999997 | 1 | 1 | 1 |
| `cover_min` | 8.53753 | 1.29664 | 1.06309 | 8.55851 | 8.55851 | 7.35087 |
| `efficiency` | 0.934083 | 0.770994 | 0.75601 | 0.856493 | 0.60009 | 0.888147 |
| `efficiency_worst_10s` | 0.926884 | 0.770559 | 0.72089 | 0.847037 | 0.157899 | 0.779147 |
| `evicted` | 0 | 0 | 1 | 0 | 0 | 0 |
| `join_p50_s` | 1.42 | 8.23 | 8.149 | 1.484 | 1.402 | 1.654 |
| `join_p99_s` | 2.138 | 8.738 | 8.859 | 2.238 | 2.154 | 2.528 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3193.35 | 400 | 337.795 | 2934.39 | 2055.94 | 2975.05 |
| `neighbours_fast_tenth` | 92.6042 | 32.9108 | 25.5882 | 127.534 | 130.09 | 92.2102 |
| `neighbours_slow_half` | 21.246 | 14.9056 | 16.9849 | 24.2785 | 24.5313 | 21.3968 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0.155483 | 0 | 0 | 0 |
| `switches_per_min` | 0.0952636 | 0.0532545 | 0.119516 | 0.125244 | 10.0368 | 1.8601 |
| `upload_use_fast_tenth` | 0.989427 | 0.904456 | 0.927064 | 0.987903 | 0.879508 | 0.954495 |
| `upload_use_slow_half` | 0.946715 | 0.821693 | 0.776339 | 0.967222 | 0.641419 | 0.907935 |
| `viewers` | 230000 | 230000 | 400000 | 230000 | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 1 | 0.547225 | 0.941338 |
| verdict | holds | holds | **falls short** | holds | **falls short** | holds |

### At 7b4ef4d

With `--seed 301`, two at a time on one machine of 32 cores. `rough` and `hostile` are at 6f4497f.

|  | `cup-final` | `base-only` | `overload` | `rough` | `hostile` |
| --- | --- | --- | --- | --- | --- |
| `base_on_time` | 1 | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 0.999985 | 1 |
| `cover_min` | 8.5368 | 1.29651 | 1.06342 | 7.37092 | 8.56123 |
| `efficiency` | 0.934313 | 0.770644 | 0.755958 | 0.903584 | 0.818013 |
| `efficiency_worst_10s` | 0.925617 | 0.770166 | 0.719477 | 0.800083 | 0.716766 |
| `evicted` | 0 | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.418 | 8.232 | 8.152 | 1.672 | 1.44 |
| `join_p99_s` | 2.134 | 8.74 | 8.884 | 2.504 | 2.168 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3195.16 | 400 | 337.889 | 3025.5 | 2804.81 |
| `neighbours_fast_tenth` | 92.4997 | 33.0409 | 25.6843 | 92.1202 | 126.603 |
| `neighbours_slow_half` | 21.2599 | 14.9258 | 17.1043 | 21.385 | 24.3253 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0.15524 | 0 | 0 |
| `switches_per_min` | 0.102223 | 0.0532893 | 0.119458 | 1.32386 | 2.94169 |
| `upload_use_fast_tenth` | 0.989209 | 0.903915 | 0.927199 | 0.958725 | 0.986952 |
| `upload_use_slow_half` | 0.949017 | 0.820269 | 0.777396 | 0.92851 | 0.881201 |
| `viewers` | 230000 | 230000 | 400000 | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 0.952737 | 0.986766 |
| verdict | holds | holds | holds | holds | holds |

### At 22722d7

With `--seed 201`, on which nothing was tuned. `fast-exodus` was stopped at about 145 s and `rough` at about 53 s, for lack of time.

|  | `cup-final` | `plenty` | `herd` | `base-only` | `overload` |
| --- | --- | --- | --- | --- | --- |
| minutes | 44 | 36 | 34 | 20 | 31 |
| peak GB | 20 | 20 | 18 | 16 | 28 |
| `base_on_time` | 1 | 1 | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 | 0.999994 |
| `cover_min` | 8.53013 | 13.3648 | 4.91454 | 1.29733 | 1.06259 |
| `efficiency` | 0.932998 | 0.999998 | 0.915885 | 0.770519 | 0.762429 |
| `efficiency_worst_10s` | 0.92415 | 0.999991 | 0.906645 | 0.770244 | 0.727188 |
| `evicted` | 0 | 0 | 0 | 0 | 0 |
| `join_p50_s` | 1.416 | 1.302 | 1.42 | 8.232 | 8.155 |
| `join_p99_s` | 2.138 | 1.942 | 2.084 | 8.74 | 8.824 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3188.13 | 3891.67 | 1804.27 | 400 | 340.485 |
| `neighbours_fast_tenth` | 93.3312 | 82.613 | 59.2466 | 33.2591 | 25.4539 |
| `neighbours_slow_half` | 21.4397 | 21.1421 | 21.7526 | 14.9447 | 16.5919 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 | 0.148767 |
| `switches_per_min` | 0.0996299 | 0.0552215 | 0.810619 | 0.0534834 | 0.12156 |
| `upload_use_fast_tenth` | 0.989611 | 0.942095 | 0.988191 | 0.910366 | 0.936367 |
| `upload_use_slow_half` | 0.935508 | 0.323331 | 0.960743 | 0.813813 | 0.766123 |
| `viewers` | 230000 | 230000 | 230000 | 230000 | 400000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 1 |
| `violations` | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 1 | 1 |
| verdict | holds | holds | holds | holds | **falls short** |

### At 9a6e759

It differs from c42852f only in how a queued viewer comes back in.

|  | `base-only` | `overload` |
| --- | --- | --- |
| minutes | 17 | 25 |
| peak GB | 15 | 27 |
| `base_on_time` | 1 | 0.999998 |
| `base_worst_segment` | 0.99999 | 0.999752 |
| `cover_min` | 1.29773 | 1.06279 |
| `efficiency` | 0.770373 | 0.727624 |
| `efficiency_worst_10s` | 0.770212 | 0.665289 |
| `evicted` | 0 | 121 |
| `join_p50_s` | 8.25 | 8.168 |
| `join_p99_s` | 8.74 | 8.77 |
| `lost_viewers` | 0 | 0 |
| `mean_kbps` | 399.999 | 325.011 |
| `neighbours_fast_tenth` | 33.0612 | 26.0262 |
| `neighbours_slow_half` | 14.9493 | 16.8522 |
| `off_air_s` | 0 | 0 |
| `queued_share` | 0 | 0.187446 |
| `switches_per_min` | 0.0546373 | 0.116151 |
| `upload_use_fast_tenth` | 0.97191 | 0.961705 |
| `upload_use_slow_half` | 0.708873 | 0.672169 |
| `viewers` | 230000 | 400000 |
| `viewers_under_99` | 3 | 17 |
| `violations` | 0 | 0 |
| `worst_1pct` | 1 | 1 |
| verdict | **falls short** | **falls short** |

`base-only`'s three were phones that were told `queued` although cover was 1.30: one for 35 s during the ramp, and two for about 10 s in halftime.

### At c42852f

|  | `plenty` | `herd` | `fast-exodus` |
| --- | --- | --- | --- |
| minutes | 28 | 25 | 30 |
| peak GB | 20 | 18 | 19 |
| `base_on_time` | 1 | 1 | 1 |
| `base_worst_segment` | 1 | 1 | 1 |
| `cover_min` | 13.3758 | 4.91402 | 5.18688 |
| `efficiency` | 0.999998 | 0.916877 | 0.946558 |
| `efficiency_worst_10s` | 0.999992 | 0.907555 | 0.894229 |
| `evicted` | 0 | 0 | 0 |
| `join_p50_s` | 1.306 | 1.424 | 1.436 |
| `join_p99_s` | 1.946 | 2.082 | 2.158 |
| `lost_viewers` | 0 | 0 | 0 |
| `mean_kbps` | 3892.91 | 1804.76 | 2553.64 |
| `neighbours_fast_tenth` | 82.6039 | 59.1792 | 96.7354 |
| `neighbours_slow_half` | 21.127 | 21.6713 | 21.5133 |
| `off_air_s` | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 |
| `switches_per_min` | 0.055183 | 0.840749 | 0.545477 |
| `upload_use_fast_tenth` | 0.943274 | 0.98754 | 0.983182 |
| `upload_use_slow_half` | 0.317096 | 0.955942 | 0.949306 |
| `viewers` | 230000 | 230000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 |
| `violations` | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 |
| verdict | holds | holds | holds |

### At d136eb6

|  | `cup-final` | `plenty` | `herd` | `fast-exodus` | `base-only` | `overload` | `rough` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| minutes | 35 | 31 | 30 | 31 | 15 | 28 | 43 |
| peak GB | 20 | 20 | 18 | 19 | 16 | 28 | 25 |
| `base_on_time` | 1 | 1 | 1 | 1 | 0.999999 | 0.999998 | 1 |
| `base_worst_segment` | 1 | 1 | 1 | 1 | 0.999895 | 0.999679 | 0.999985 |
| `cover_min` | 8.53958 | 13.3758 | 4.91402 | 5.18688 | 1.29773 | 1.06279 | 7.34341 |
| `efficiency` | 0.933875 | 0.999989 | 0.917201 | 0.946878 | 0.770373 | 0.727043 | 0.899725 |
| `efficiency_worst_10s` | 0.926634 | 0.999973 | 0.907168 | 0.894122 | 0.770212 | 0.664412 | 0.743446 |
| `evicted` | 0 | 0 | 0 | 0 | 0 | 97 | 0 |
| `join_p50_s` | 1.422 | 1.316 | 1.422 | 1.44 | 8.25 | 8.165 | 1.664 |
| `join_p99_s` | 2.138 | 1.96 | 2.08 | 2.17 | 8.74 | 8.756 | 2.512 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3193.36 | 3892.87 | 1805.4 | 2554.5 | 399.999 | 324.752 | 3012.76 |
| `neighbours_fast_tenth` | 92.9866 | 82.6428 | 59.1541 | 96.7235 | 33.1374 | 26.0597 | 92.3158 |
| `neighbours_slow_half` | 21.3792 | 21.1277 | 21.6753 | 21.5204 | 14.9833 | 16.8409 | 21.4605 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 | 0 | 0.188168 | 0 |
| `switches_per_min` | 0.0950914 | 0.0560768 | 0.655167 | 0.530268 | 0.0546647 | 0.12281 | 1.8309 |
| `upload_use_fast_tenth` | 0.987702 | 0.941637 | 0.981662 | 0.980715 | 0.972256 | 0.964445 | 0.958083 |
| `upload_use_slow_half` | 0.950988 | 0.315474 | 0.972808 | 0.962613 | 0.708722 | 0.670592 | 0.94169 |
| `viewers` | 230000 | 230000 | 230000 | 230000 | 230000 | 400000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 11 | 15 | 0 |
| `violations` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 1 | 1 | 1 | 0.96421 |
| verdict | holds | holds | holds | holds | **falls short** | **falls short** | holds |

`base-only`'s 11 were again still in the queue. In `overload`, the few that we looked at were phones that arrived late, and missed two or
three segments, mostly just after their first picture.

### At 92613bb (the branch `wider-margin`), a variant of d136eb6 with a wider margin for admission

|  | `base-only` | `overload` |
| --- | --- | --- |
| minutes | 13 | 27 |
| peak GB | 16 | 27 |
| `base_on_time` | 0.999985 | 0.999968 |
| `base_worst_segment` | 0.9992 | 0.995633 |
| `cover_min` | 1.29773 | 1.06279 |
| `efficiency` | 0.770362 | 0.707723 |
| `efficiency_worst_10s` | 0.770209 | 0.644333 |
| `evicted` | 1 | 195 |
| `join_p50_s` | 8.25 | 8.152 |
| `join_p99_s` | 8.74 | 8.762 |
| `lost_viewers` | 0 | 0 |
| `mean_kbps` | 399.993 | 316.122 |
| `neighbours_fast_tenth` | 33.2614 | 26.3465 |
| `neighbours_slow_half` | 15.0198 | 16.6859 |
| `off_air_s` | 0 | 0 |
| `queued_share` | 0 | 0.209674 |
| `switches_per_min` | 0.055097 | 0.115495 |
| `upload_use_fast_tenth` | 0.972346 | 0.963659 |
| `upload_use_slow_half` | 0.706227 | 0.625877 |
| `viewers` | 230000 | 400000 |
| `viewers_under_99` | 110 | 320 |
| `violations` | 0 | 0 |
| `worst_1pct` | 1 | 1 |
| verdict | **falls short** | **falls short** |

### At c717c28

|  | `cup-final` | `plenty` | `herd` | `fast-exodus` | `base-only` | `overload` | `rough` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| minutes | 31 | 31 | 26 | 26 | 11 | 20 | 36 |
| peak GB | 19 | 20 | 17 | 19 | 16 | 27 | 28 |
| `base_on_time` | 1 | 1 | 1 | 1 | 0.999997 | 0.918676 | 0.999995 |
| `base_worst_segment` | 1 | 1 | 1 | 1 | 0.999845 | 0.77793 | 0.99988 |
| `cover_min` | 8.53958 | 13.3758 | 4.91402 | 5.18688 | 1.29773 | 1.06279 | 7.34341 |
| `efficiency` | 0.933504 | 0.999992 | 0.917873 | 0.946918 | 0.770371 | 0.6534 | 0.894131 |
| `efficiency_worst_10s` | 0.92611 | 0.999975 | 0.910039 | 0.89845 | 0.77021 | 0.562553 | 0.744033 |
| `evicted` | 0 | 0 | 0 | 0 | 1 | 19445 | 4 |
| `join_p50_s` | 1.532 | 1.412 | 1.662 | 1.592 | 8.25 | 8.255 | 1.808 |
| `join_p99_s` | 2.24 | 2.056 | 2.396 | 2.36 | 8.742 | 8.965 | 2.702 |
| `lost_viewers` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `mean_kbps` | 3192.1 | 3892.89 | 1806.73 | 2554.61 | 399.998 | 291.857 | 2994.03 |
| `neighbours_fast_tenth` | 93.0241 | 82.6143 | 59.1842 | 96.7297 | 32.9225 | 25.6558 | 92.7356 |
| `neighbours_slow_half` | 21.3789 | 21.1109 | 21.6665 | 21.5125 | 14.9174 | 14.3314 | 21.4769 |
| `off_air_s` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `queued_share` | 0 | 0 | 0 | 0 | 0 | 0.205686 | 0 |
| `switches_per_min` | 0.0942507 | 0.055705 | 0.360463 | 0.524636 | 0.0547655 | 5.4285 | 3.10547 |
| `upload_use_fast_tenth` | 0.9879 | 0.92803 | 0.982079 | 0.980984 | 0.971529 | 0.957791 | 0.956752 |
| `upload_use_slow_half` | 0.946721 | 0.343915 | 0.951877 | 0.953197 | 0.697065 | 0.489348 | 0.935193 |
| `viewers` | 230000 | 230000 | 230000 | 230000 | 230000 | 400000 | 230000 |
| `viewers_under_99` | 0 | 0 | 0 | 0 | 19 | 229516 | 35 |
| `violations` | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `worst_1pct` | 1 | 1 | 1 | 1 | 1 | 0.595745 | 0.962371 |
| verdict | holds | holds | holds | holds | **falls short** | **falls short** | **falls short** |

- **`base-only`.** The 19 viewers were still queued when scoring began. Those that we looked at were phones that had arrived in the
  first 25 s, and waited 50 to 60 s. Nobody who had been let in was under 99%.
- **`overload`.** Too many were let in: 304,000 of 400,000. From about 160 s to the end, up to 22% of them missed each base segment,
  and only about 10,000 fewer were watching by then. Misses were scattered over everyone, so few were dark for long enough to queue.
- **`rough`.** The 35 were all phones. Those that we looked at missed 2 to 10 segments while throttled, to under 300 kbps of upload.
- **`hostile`** left no record. After 47 minutes, with the run over, the simulator panicked on a packet released at its last
  instant. 4130672 mends that.

## Rehearsals at 1053376

Emulated at full payload: `cup-final` cut to 75 s, on seed 701, with one real origin. They were to find the largest machine that can carry its share of 200,000.

| machines with viewers | viewers | each sends | efficiency | under 99% | packets late by, 99th percentile of the median host | records dropped | CPU a viewer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three of 5 cores, and one of 8 | 3,000 | 1.9 Gbps | **0.883** | 0 | **124 ms** | **821** | 2.18 ms/s |
| fourteen of 4 cores, and one of 8 | 6,700 | 1.4 Gbps | 0.912 | 0 | 0 ms | 0 | 2.27 ms/s |

So a machine's network cannot carry five cores' worth, and the full run needs about 500 machines of four. Measured from outside, the median one of those was 71% busy, with 3% of its memory in use.
Alone on a quiet machine, a viewer took 1.95, 2.14 and 1.84 ms at bd53017, in turn with 1.73, 1.60 and 1.67 at b67ec26.
