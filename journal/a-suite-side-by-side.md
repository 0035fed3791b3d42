# Run the tests side by side, and the servers' tests on a clock of their own

**Decided:** `internal/lab/suite` runs each test in a process of its own, in one of three lanes of cores. The tests of the origin, the relay and the swarm
run under `testing/synctest`, on a network in memory. Nothing is retried.

**Later.** The lanes have gone: see [kinds in turn](#kinds-in-turn).

## The problem

`.ci/run` took 27 to 31 minutes on 32 cores, and some tests failed when the machine was busy. These are its stages at d3d9c289, each timed on a share of one 32-core machine.

| stage | cores | wall | processor | longest test |
| --- | --- | --- | --- | --- |
| the core and the simulator, with the race detector | 12 | 401 s | 62 min | `TestAnOriginsChildrenShowItThatItWasFrozen`, 123 s |
| the simulations, without | 12 | 258 s | 38 min | `TestSimulatedUplinksWithRoomForOneSliceDoNotCollapse`, 143 s |
| the core and the ledger, without | 12 | 143 s | 20 min | `TestModelNoFaultReusesANumberLeavesAGapOrLosesASegment`, 70 s |
| other packages, three at a time, with the race detector | 6 | 419 s | 26 min | `TestNoStrangerStopsTheMatch`, 111 s |
| the origin, relay, replica, viewer and swarm, in turn, here without the race detector | 4 | 459 s | 3 min | `TestTheLeadersHostCanBeLost`, 48 s |
| browsers | 10 | 204 s | 21 min | `TestLongSegmentsPlayWithoutFreezing`, 67 s |

No test was longer than 143 s. The stages ran in turn, and those that wait in real time left most cores idle. The core ran twice, although it has no goroutines, and so did the origin.
`internal/lab/suite/costs.txt` has today's time for each test of a second or more.

## The runner

- **A process for each test**, and not `go test -p`, which can order only packages. It costs each browser test a Chromium of its own. In return a crash loses one test, and the race detector stalls only one.
- **Lanes** get cores in proportion to their recorded work, and hand them on when they end. A test that waits in real time is given half as much again as it uses on average.
- **Computation is recorded by processor time.** A first record, by wall time on a busy machine, put a test of 60 processor-seconds at 610 s.
- Running computation at idle priority on every core would waste less. It was not tried, since a test with deadlines would then share its caches and its core.
- The check that some target runs every test found the two relay tests that were known to run in none, and no others.

| `.ci/run` on 32 cores | commit | time | what failed |
| --- | --- | --- | --- |
| alone, with the compiler's cache warm and the linters' cold | bfb3d935 | 358 s | the mesh's baseline, which was out of date |
| beside 16 busy loops | bfb3d935 | 493 s | the same |
| on another machine, with a load of 170 | 5b989588 | 696 s | the baseline, for a real regression; one test of the feed; three of browsers |

Alone, the lanes ended within 15 s of each other, and the tests used 8,700 processor-seconds. So about 275 s is the least that any order could reach.
Beside the busy loops, computation gave way, and the other lanes took as long as before.

## The clock

The servers read `CLOCK_BOOTTIME`, wait on a timerfd, and call the kernel directly for UDP and TCP. A bubble sees none of that.
Passing a network through every constructor would have touched the origin, the dashboard, the ingest client, `rtc` and each fixture, and `node.Now` would still have needed a switch for the whole process.
So there are two such switches, `host.Replace` and `node.UseGoClock`, which only `lab/memnet` uses. The cost is that those tests cannot be parallel within a process, and do not pass through the kernel's paths. `lab/e2e`, `cmd/layermesh` and the tests of `udp`, `rtc` and `httpd` still do.

| test, without the race detector | in real time | in memory |
| --- | --- | --- |
| `TestTheLeadersHostCanBeLost` | 48 s | 0.8 s |
| `TestEveryEventIsPlayed` | 37 s | 1.3 s |
| `TestAnOnlyViewerSkipsNothingWhenItsMembersDiskFails` | 22 s | 3.2 s |

The origin's tests no longer excuse any skip. What went wrong on the way:

- Two loops, the gate's pacing and the synthetic feed, spun until the clock moved, which in a bubble it never does. Both now sleep.
- The race detector crashed in 2 of 173 tests. In Go 1.26 a bubble's timers share one of its contexts, and two threads can fire them at once. `memnet` now uses one thread. Tests that call `synctest.Test` themselves remain exposed, though none has crashed.
- The resolver keeps a channel from the first bubble that uses it, so names are looked up through `host` too.
- `TestOneOfTwoOriginsStopsAndSaysWhy` failed in 6 of 35 runs, and was right. Two rivals fell into step, 2 ms apart, and a tracker showed each only a manifest with a higher number than its own. It now shows one with the same number and another time, and 102 of 102 runs passed.

## Browsers on overloaded cores

All 139 passed on 6 cores that other tests were sharing. With a load of 170 on 32 cores, three failed.

| test | cause | now |
| --- | --- | --- |
| `TestVideoThatTheBrowserDropsIsGivenToItAgain` | It required the first three dropped segments to be shown, although a late one must be skipped. Its eviction could also throw. | It waits for three in a row. With the browser's event withheld it failed 3 times of 3. |
| `TestTimedDataFiresOnceAcrossAPauseAndOnlyIfItsPictureIsShown` | Not found, in 33 runs at three to five to a core. | It logs what it was told. |
| `TestASlowComputerIsHandedItsSegmentsSooner` | Not found, in 6 runs at three to a core. It adds a second to each start of the video, and the load adds more. | Unchanged. |

`TestTheKeysAndButtonsWorkTogether`, which had failed once, passed 36 runs at three to a core.

## Paths, not methods

The limit of 45 methods had been met by moving methods out. A function may now have a cyclomatic complexity of 15, by gocyclo. A limit of 12 would have listed 223 functions, 15 lists 140, and 20 would have listed 64. The worst had 75.

## Kinds in turn

On a host that took 30% of the cores, six browser tests failed, and two failed in the next run, at a45fed75. Lanes did not protect them. The host takes most while all of a machine's cores are busy,
and computation kept them so. Browser tests had also grown to 0.9 cores each on average, and need several to start, where the lane gave them one.

There is now one queue: computation, then drivers, then browsers, each of which is given at least three cores. That deleted the sharing and handing over of cores.

To find the causes, a process at real-time priority took 30% of each core, in bursts of 20 ms on average, on all cores together. Busy loops do less harm, since a waking thread displaces them.
[busy-1](bugs/busy-1.md) and [busy-2](bugs/busy-2.md) were the product's faults, and [busy-3](bugs/busy-3.md) the tests'.

With up to seven threads to a core from other work, a whole run took 36 minutes and failed six tests: [busy-5](bugs/busy-5.md), [busy-6](bugs/busy-6.md), busy-1 again, a preview's subtitles, and two faults of new code.
With about three to a core, the next took 19 minutes. All 195 browser tests passed, and one other failed ([busy-7](bugs/busy-7.md)). Three passes in a row beside busy loops have yet to be shown.

**Chance matters more than load.** With about a fifth of the cores that they ask for, 192 of 195 browser tests passed. What failed under lighter loads was mostly a race that only repetition shows:
[busy-8](bugs/busy-8.md), [busy-9](bugs/busy-9.md) and [busy-11](bugs/busy-11.md) were the product's, and [busy-10](bugs/busy-10.md) lists the tests'. Running one test 30 times, eight at once, and logging what the page did, traced most in minutes.
The browsers' share of the suite was left at its length, since it could be shortened only by running more at once.

Where Linux groups processes by session (`sched_autogroup_enabled`), `nice` yields only within one session. Work in another terminal then takes an equal share from the whole suite.
