# A viewer's CPU

**Decided.** The simulator asks for all of a viewer's memory at once before each visit, and the core stops a few scans early. No outcome changes.
A simulated viewer now costs 18 to 28% less than at release 0.5, and a little less than at 0.4. **The swarm's loss is traced, and not won back.**

**Problem.** [At release 0.5](runs/release-0.5.md#against-earlier-versions) a viewer took 37% more CPU in the simulator than release 0.4's, and 35% more in the swarm than the baseline's.

All timings are from one 32-core virtual machine at a load of 50 to 230, with no hardware counters. The same run took from 12 to 21 s as the load changed, and two
side by side differed by up to 8%. So simulations were compared **on one shared core**, where ratios repeat within about 2%. Swarms could not be, and theirs scatter by 10%.
"The cup" is `rtc-cup-final` cut to 30 s, with a ramp of 5 s. "Extra time" is `rtc-extra-time` cut to 14 s, with a ramp of 2 s.

## Where it had gone

**The simulator.** At a size at which both releases send the same 152 frames a viewer-second, and play the same 2,620 kbit/s, the loss is 16%, not 37%.
In the run that showed 37%, the newer release also played 17% more video, which would explain the rest. We did not count that run's frames.

| CPU seconds in the cup, 600 viewers | 0.4 | 0.5 | now |
| --- | --- | --- | --- |
| rounds of requests, with their policy | 9.0 | 10.9 | 7.7 |
| `Server.Serve` | 4.5 | 5.3 | 3.3 |
| of which, offering each new block to every child's lanes | 0.55 | 1.2 | 0.34 |
| `Server.Advertise`, which looked at every child's bulletins | 0.51 | 0.86 | 0.34 |
| maps, mostly the link's connections | 1.4 | 1.5 | small |
| prefetching, and finding what to prefetch | | | 4.6 |
| all | 29.3 | 34.1 | 27.1 |

No one change caused it. The profile is flat, and its tallest lines are the first touches of a parent, a child or a slot, each of which has gained fields.
A visit waits for about a hundred lines of memory. Here a dependent load takes 390 ns over 2 GB (580 without huge pages), and a prefetch 3 to 13 ns.

**The swarm.** The baseline chose its requests on a tick of 100 ms. A viewer now [acts on news](acting-on-news.md), in 46 rounds a second. Each lists 10 to 20 wants and describes 16 parents, to
make one request, and a quarter make none. With 300 viewers, rounds took 6.7 s of 28.2, where the baseline's took 1.0 of 20.4. That is three quarters of the loss. Most of the rest is serving, which now goes by slices.
With `newsGap` at 100 ms, the simulated cup takes 13 to 16% less CPU, and plays 4% less video (one seed). So the CPU buys something.

## What each change gained

| kept | gain by itself |
| --- | --- |
| `lab/footprint` finds a viewer's parts by reflection, every 128 visits, and the simulator prefetches them | 16% (extra time, 3,000 viewers: 70.2 and 70.3 s against 58.3 and 59.8). It loses nothing at 100 viewers |
| a flat table of connections, and routes that do not read the viewers' plans | 5% together |
| scans that stop early, changed lanes as a set, a block's slices allocated once, a dropped segment's list used again, the tracer's journeys by segment | 2% together |
| passing over a cache's empty places, and a full parent's arithmetic | 1.5% |
| prefetching 790 lines in place of 1,175 | none on one core; kept to spare the bandwidth of 32 |
| prefetching a visit's packets | 1% with shards of 1,100 viewers, which is within the noise |

| all together, CPU seconds | 0.4 | 0.5 | now |
| --- | --- | --- | --- |
| the cup, 800 viewers, twice, before the last 1.5% | 28.7, 30.6 | 33.4, 35.1 | 27.3, 28.7 |
| the cup cut to 16 s, 8,000 viewers, on three cores each, with 118 frames a viewer-second in both | | 175 | 126 |

Records were the same, byte for byte, before and after each step, in cut-down runs of `rtc-cup-final`, `rtc-extra-time`, `rtc-loader`, `hostile`, `rtc-office` and `rtc-tight-two-seconds`,
and over all the steps in 6 s of the cup with 8,000 viewers.

Four changes are for the full size, and are **reasoned, not measured**:

- Huge pages were asked for under 20 GB of a heap of 42, since those who join later were left out, and a viewer has grown.
- The broadcaster takes about 0.5 ms for each arrival, on one core, and did three steps' work in one. It is now visited in every step.
- There are 1,024 shards in place of 256, so that 32 workers wait less for the last.
- Each line of progress read every viewer on one core, while the rest stood still.

## What failed

| tried | result |
| --- | --- |
| prefetching in bursts of 12 to 48 lines, during the visit before (9e1b697a) | up to 5% better, within the noise, for more code. The time in prefetches did not fall |
| prefetching only as far as the second cache | slower than no prefetching, in one run |
| a survey every 512 visits | no change |
| steps of half the length, for 12% fewer visits | 1% |
| profile-guided optimisation | 1% or less, for a build of four CPU minutes |
| prefetching in the swarm (3a36a2eb), and each block before it is hashed (e1f5a0f5) | 3 to 6% better in three pairs, and 2 to 6% worse in two. A turn there has one or two packets, and the prefetches seem to push out the blocks that viewers share |

We guessed at allocation, which is only 5 kB a viewer-second, and at hashing, which one profile of the swarm showed doubled. The next showed it unchanged.

## What stands in the way

In the swarm, with 220 viewers, a viewer now takes 3.42, 2.36 and 2.19 ms a second, beside 3.32, 2.35 and 2.17 at release 0.5. Beside the baseline it takes 22 and 33% more.
After the prefetch, no function of the simulator has over 3% of its profile. So tuning has little left, and the rest needs fewer rounds and fewer messages, which changes the mesh.
