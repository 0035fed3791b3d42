# Results of release 0.2, and on the way to 0.3

How the project stands. [lab.md](../../docs/developers/lab.md) defines the figures, and [journal/runs/](README.md) has every run. Each figure is from one run on a
seed that was not tuned on, unless it says otherwise. **Bold figures miss their targets.**

## The mesh, and a CDN

**Simulated**, by `layermesh sim NAME --viewers 10000 --seed 71` at aa35f8d, with release 0.2 in brackets. No run had a violation. The other scenarios have not been run at this size on this code.

| scenario | efficiency | worst 10 s | switches a minute | median first picture, s | targets missed |
| --- | --- | --- | --- | --- | --- |
| `rtc-cup-final` | **0.839** (0.839) | 0.817 (0.823) | 0.3 (0.5) | **1.54** (2.43) | An efficiency of 0.84, and a first picture in 1.5 s |
| `rtc-three-seconds` | 0.819 (0.636) | 0.801 (0.575) | 0.8 (3.3) | **1.301** (1.52) | A first picture in 1.3 s |
| `rtc-outage` | 0.803 (0.745) | 0.682 (0.358) | 3.9 (5.8) | 1.37 (2.35) | One viewer is under 99% of the base, and the worst segment reaches 99.87%, against 99.9% |
| `rtc-tight` | 0.685 (0.680) | 0.681 (0.678) | 0.6 (0.1) | **4.02** (8.23) | A first picture in 4 s |
| `hostile` | 0.847 (0.853) | 0.832 (0.819) | 0.2 (0.1) | 0.63 (1.47) | |

With the same core, on seeds 54 to 56, `rtc-tighter` at 10,000 scores 0.76 and `rtc-overload` at 5,000 scores 0.72. Both **put viewers out**: see base-113 in [the known issues](../../docs/known-issues.md#the-base).

**Real** processes on one machine, at 79fa96a, one run each. That commit has an earlier native transport: [the journal](../native-stack.md) has the cost of the present one.

| what | result |
| --- | --- |
| 100 native viewers behind shaped links, cover 8.5, no added delay | Efficiency 0.859, with nobody under 99% of the base. A viewer took 132 ms of CPU a second. |
| `make test-delay`: 60 native viewers and 4 tabs, 3 s behind live, round trips of 20 to 120 ms | Efficiency 0.813, to the simulator's 0.827 for the same audience. Quality changed 4.8 times a minute, to its 1.3. With real video, camera to screen took 4.2 s, and 4.3 at worst. |
| A new Chromium at 10 Mbps and 60 ms, with a relay; medians of seven starts | The picture moved after 0.73 s, to hls.js's 1.09, and was at its best after 2.8 s. |
| The same, with no relay | It moved after 1.78 s, and was at its best after 3.8 s. |

## A group of origins

`make test-failover`, at 4283af1: three real origins, two encoders of real video at 900 kbit/s, 60 `watch` viewers and a Chromium, on loopback. Each fault is made ten times, at a random point between two segments.
The seven tests ran side by side, on 32 cores that were 90% busy. No viewer skipped a segment, except when all three lost power, and no number was missed or used twice.

Segments come a second apart, so the wait for the next announcement is up to a second even with no fault. The last column is what the fault added.

| fault | from the fault to the next announcement, s: median | worst | a segment was held back by, at worst, s |
| --- | --- | --- | --- |
| The leader is killed for good | 0.44 | 0.92 | 0.47 |
| It is frozen | 0.73 | **1.36** | 0.45 |
| It is cut off | 0.55 | **1.19** | 0.41 |
| It comes back blank | 0.65 | **1.06** | 0.29 |
| It comes back rolled back | 0.49 | 0.96 | 0.40 |
| The main encoder is killed | **1.29** | **1.50** | 0.53 |
| All three are killed for 2 to 12 s; counted from their start | 0.82 | 0.99 | |

The target is under 1 s. In the last test the machine keeps what the members had written. `make test-model` and `make audit` lose unsynced writes too.

Simulated, `layermesh sim rtc-failover --viewers 10000` holds every target at that commit: efficiency is 0.834, and 0.798 in the worst 10 s, and nobody is under 99% of the base.

On three separate machines whose power was cut 30 times, a group [lost none of 2,161 acknowledged segments](../real-power-cuts.md).

## What the mends of 0.2.0 cost

The sections after this one are from before those mends. **Simulated**, on each scenario's own seed: no run in the table had a violation, or a viewer under 99% of the base.

| `layermesh sim NAME --viewers 10000` | efficiency at f5c650e | at 27a876b | median first picture, s, at f5c650e | at 27a876b | targets that it now misses |
| --- | --- | --- | --- | --- | --- |
| `base-only` | 0.762 | 0.761 | 7.8 | 8.2 |  |
| `boasters` | 0.897 | 0.907 | 1.1 | 1.3 |  |
| `cup-final` | 0.927 | 0.941 | 1.1 | 1.3 |  |
| `doomsayers` | 0.896 | 0.907 | 1.2 | 1.3 |  |
| `doomsayers-tight` | 0.765 | 0.766 | 7.9 | 8.2 |  |
| `fast-exodus` | 0.947 | 0.947 | 1.1 | 1.5 |  |
| `herd` | 0.925 | 0.933 | 1.1 | 1.6 |  |
| `hostile` | 0.837 | 0.850 | 1.2 | 1.5 |  |
| `overload` | 0.729 | 0.748 | 8.0 | 8.2 | **4 evicted** |
| `plenty` | 1.000 | 1.000 | 1.1 | 1.1 |  |
| `rough` | 0.888 | 0.904 | 1.2 | 1.4 |  |
| `rtc-cup-final` | 0.838 | 0.838 | 2.0 | 2.4 | **first picture**, against 2.2 s |
| `rtc-exodus` | 0.836 | 0.835 | 2.0 | 2.5 | **worst 10 s 0.711**, against 0.72 |
| `rtc-low-delay` | 0.788 | 0.786 | 1.8 | 1.8 |  |
| `rtc-match-day` | 0.833 | 0.840 | 2.2 | 2.7 |  |
| `rtc-overload` | 0.659 | 0.691 | 6.9 | 8.2 | **1 evicted** |
| `rtc-tight` | 0.680 | 0.679 | 7.0 | 8.2 |  |

All met their targets at f5c650e. Which mends cost those four has not been traced. Between the two, at 1788fa0, `rtc-tight` left two viewers under 99%, which was [base-15](../bugs/base-15.md).
The core has not changed since 27a876b.

Small audiences that could only just afford a second layer pay more, since [the base now comes first](../bugs/base-4.md).
While the mends were landing, `rtc-tight` at 1,000 viewers fell from 0.700 to 0.659, and a crowd at a cover of 1.6 from 0.75 to 0.71.

**Real**, as native viewers behind shaped links on one machine, with no added delay. This is every run, and none had a violation.

| audience | commit | the machine was | efficiency | viewers under 99% |
| --- | --- | --- | --- | --- |
| 100, cover 8.5 | 0c9d818 | 73% busy | 0.834 | **1** |
| the same, to [trace that](../bugs/base-12.md) | 72c1712 | 77% busy | 0.839 | none, but one skipped once |
| the same, with nothing else running | 72c1712 | 44% busy | 0.850 | none, and no skip |
| 120, cover 1.45 | 0c9d818 | 55% busy | 0.701 | none |
| 100, cover 8.5 | ec75f00 | 85% busy | 0.848 | none |
| 120, cover 1.45 | ec75f00 | 30% busy | 0.697 | none |
| 100, cover 8.5 | 987280d | 36% busy | 0.851 | none |
| 120, cover 1.45 | 987280d | 16% busy | 0.696 | none |
| 100, cover 8.5 | fbb9e2b | 60% busy | 0.853 | none |
| 120, cover 1.45 | fbb9e2b | 53% busy | 0.701 | none |
| 100, cover 8.5 | 7a8dd96 | 64% busy | 0.848 | none |
| 120, cover 1.45 | 7a8dd96 | 40% busy | 0.700 | none |

At a cover of 1.45 a later newcomer's first picture took 8.2 s, against 7.2 s before, and the slowest of the first audience waited 27 s. At 987280d those were 8.4 s and 36 s.

The latest run of each of these passed: `packaging/test-deb` at dac1337; `make test-relay`, `test-tickets` and `test-embed` at 423721f; `floods`, `kick-off` and `test-netns` at c98bdde; and `make demo` at 7a8dd96.
**`make test-seeds` fails** on about one seed in four, and has never been run past seed 77 with these mends ([test-7](../bugs/test-7.md)).

At 27a876b **the explorer failed 143 of 2,000** fresh seeds, from 9,100,001 ([K15](../bugs/K15.md)). Half of all trials have an outage of the origin.

| how it failed | trials |
| --- | --- |
| the base was missed, in a trial with an outage | 104 |
| with none, at a cover under 2 | 15 |
| with none, at a cover of 2 or more | 10 |
| only by low quality after healing | 14 |

An independent scorer found no violation of a promise in those records. It refused two more, 9100488 and 9100927, because nobody left in an event where some should have; that was not traced.
Of 1,000 other seeds at dac1337, **three had a late announcement**, each with two or more crashes of the origin.

Sixteen scenarios that had shown bugs of the base were each run on seeds 901 to 903, at 27a876b, with no violation. Twelve left nobody under 99%. **`small-origin` left 49 to 56** ([base-9](../bugs/base-9.md)).
**One or two were under it** on two seeds of `slow-uplinks` ([base-8](../bugs/base-8.md)), on two where 99% of 5,000 vanish, and on one of `short-delay-outage` ([base-10](../bugs/base-10.md)).

`make floods` and `make kick-off` passed at 0c9d818. Both had **failed** shortly before, on three cores that other work was using too. [The check of the promises](promises.md) has its own record.

## On real WebRTC

**Real.** Each viewer is a `watch` process or a Chromium that decodes nothing, behind its own kernel-shaped link and NAT, on 30 machines. In four
minutes 15% leave and as many join. None of these runs had a violation, or a viewer under 99% of the base. Ranges are over [all the
runs](real-webrtc.md), from 105706a to facc666, and one of browsers at 1053376. Times are medians.

| audience | runs | efficiency | switches a minute | first picture, s | release 0.1 (b67ec26) |
| --- | --- | --- | --- | --- | --- |
| 420 native, cover 8.5 | 3 | 0.840 to 0.847 | 0.66 to 0.91 | 1.86 to 1.92 | 0.764 |
| *target* | | *0.83* | *1* | *2.0* | |
| 240 browsers, cover 8.5 | 7 | 0.833 to 0.862 | 0.72 to **1.44** | 2.69 to **3.19** | 0.703 |
| *target* | | *0.78* | *1* | *3.0* | |
| 780 native, cover 1.45 and 1.40 | 2 | 0.693, 0.701 | 0.41, 0.02 | 7.2, 8.1 | 877 of 897 under 99% |
| 240 browsers, cover 1.55 | 1 | 0.714 | 3.8 | 7.9 | 208 of 276 under 99% |

Only two whole runs of browsers met every target, and the hysteresis was widened after seeing three. The latest, the only run since the viewer was rebuilt, met them all: 0.849, 0.85 and 2.74 s. In the tight native runs, the slowest 1% of first
pictures took about 40 s. The simulator agrees: 0.834 to 0.839 for the first row, and 0.690 at a cover of 1.45. A native viewer took 50 to 260 ms of
CPU a second and 31 to 62 MB; a browser, 160 to 690 ms and 510 to 580 MB.

## Simulated, on both wires

```sh
layermesh sim NAME --viewers 10000 --seed 63   # at a3b6f07; rtc-cup-final at 83c2e49, rtc-match-day at 3073a64
```

| on WebRTC | target | efficiency | on the plain wire | target | efficiency |
| --- | --- | --- | --- | --- | --- |
| `rtc-cup-final` | 0.83 | 0.840 | `cup-final` | 0.90 | 0.928 |
| `rtc-match-day` | 0.78 | 0.838 | `plenty` | 0.98 | 1.000 |
| `rtc-exodus` | 0.82 | 0.843 | `herd` | 0.87 | 0.932 |
| `rtc-low-delay` | 0.78 | 0.790 | `fast-exodus` | 0.88 | 0.946 |
| `rtc-tight` | 0.65 | 0.681 | `base-only` | 0.72 | 0.762 |
| `rtc-overload` | 0.63 | 0.661 | `overload` | 0.70 | 0.730 |
| | | | `rough` | 0.82 | 0.895 |
| | | | `hostile` | 0.80 | 0.835 |
| | | | `doomsayers`; `boasters` | 0.85 | 0.900; 0.900 |
| | | | `doomsayers-tight` | 0.72 | 0.759 |

All meet every target, with no violation and nobody under 99%. On seed 61, at 85dbe7d, **`rtc-match-day` had 2 viewers under 99% and `doomsayers-tight` 1**; both causes have been addressed
since, but one seed cannot show that they are gone. The plain wire has lost a little since release 0.1: `cup-final` 0.008, `rough` 0.015 and `overload` 0.032. The worst 10 s of `rough` scored
only 0.53, which we have not traced. At 1,000 viewers, `rtc-match-day`'s `worst_1pct` is about 0.45 to 0.65, against a target of 0.55. With three layers, `rtc-cup-final` scored 0.837 at 36aaa22.

**200,000 viewers** of `rtc-cup-final`, at 1053376 on seed 62, meet every target: **0.831** against 0.83, a median first picture of 2.08 s, nobody under 99% and no violation.
The tracker took half of the origin's upload.

**The explorer**, on 2,000 fresh seeds from 5,100,001 at 83c2e49, **failed 42, and two had a violation**. [The commonest bad failure](fault-explorer.md#what-was-left) is an audience whose upload is behind strict NATs.

- 5100325: a viewer whose uplink fell to 6 kbps while the origin was down said that it had no signal, and reported six skips late once it had word.
- 5101629: ten segments without a picture or word of why. They are two shorter runs, between which the viewer was told `queued` and had two pictures, in segments that the score leaves out.

Both causes have since been mended: [the first](../bugs/time-3.md) in the viewer, and [the second](../bugs/ops-3.md) in the score.

## Real processes

| command | commit | result |
| --- | --- | --- |
| [`make audit`](../independent-check.md) | 3073a64 | [Every promise holds](audit.md#run-33), narrowly, as in the run before: eight viewers missed one segment each, of 7,851 owed in all. [Run 31](audit.md#run-31), before the mend in 83c2e49, **failed promise 3**. |
| [`make kick-off`](../kick-off.md) | fa81884 | All 66,000 arrivals in a minute were introduced, the slowest after 30 s, within 59.5 Mbps. |
| [`make compare`](../../docs/comparison.md) | 76b3a97 | 40 browsers played 3.35 Mbps to p2p-media-loader's 1.67, but took 3.9 s to start, to its 1.3. |

## The soak

**Real** video for 105 minutes, with 300 emulated viewers and two browser tabs (`make soak`, at 76b3a97). Disk and delay did not change. Memory rose
by 3% in the swarm, under 2% in our other programs and 5% in Chromium. One tab skipped 3 segments of 6,300. [The
figures](release-0.1.md#the-soak). A soak of 30 minutes at 7ce66b1, on cores shared with other browsers, **failed**: nothing grew, but [one tab ran dry twice,
and did not show 27 segments of 1,817](promises.md#the-page-at-7ce66b1-and-60ddc4b). One at 60ddc4b, on cores of its own, passed, and showed every segment. So did one at 27a876b, in which neither tab ran dry.

## Measured only for release 0.1

| | kind | result |
| --- | --- | --- |
| [25,600 viewers on 64 machines](machines.md) | emulated, `layermesh swarm` | 0.935 (974e4ec). 200,000 gave 0.933 with shortened payloads (84df7ad), and were **never run at full payload** |
| [21 power cuts of the origin](machines.md#the-origins-power-cut-21-times) | emulated, on a real disk | nothing lost, renumbered or reused (d5c48f7) |
| [Published schedulers](release-0.1.md#against-published-schedulers-and-the-baseline), on `cup-final` | simulated, `--scheduler NAME` | 0.936, against PRIME's 0.901, min-cost flow's 0.870 and rarest-first's 0.859 (before 3545051) |
| [Shorter delays](release-0.1.md#size-and-delay) | simulated | 0.936 at 8 s, 0.925 at 5 s and 0.808 at 3 s (before 3545051) |
| [Each mechanism switched off](release-0.1.md#each-mechanism-switched-off) | simulated, `scripts/ablate` | recruiting children matters most: 0.934 falls to 0.198 (d136eb6) |
