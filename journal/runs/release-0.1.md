# Release 0.1

These are on the plain wire, and simulated except where they say otherwise. [docs/results.md](../../docs/results.md) has the present figures, and
[docs/developers/lab.md](../../docs/developers/lab.md) defines them. Each is from one run, on a seed that was not tuned on, unless marked.

## The targets

```sh
layermesh sim NAME --viewers 10000 --seed 602
```

The table gives efficiency. Every one of these runs meets all of its scenario's targets, and none had a violation. The last change to the product is
76b3a97.

| scenario | target | 10,000 viewers (76b3a97) | 200,000 viewers |
| --- | --- | --- | --- |
| `cup-final` | 0.90 | 0.936 | 0.934 (76b3a97) |
| `plenty` | 0.98 | 1.000 | 1.000 (22722d7) |
| `herd` | 0.87 | 0.922 | 0.915 (1cfe22e) |
| `fast-exodus` | 0.88 | 0.947 | 0.945 (1cfe22e) |
| `base-only` | 0.72 | 0.762 | 0.770 (1cfe22e) |
| `overload` | 0.70 | 0.762 | 0.757 (974e4ec) |
| `rough` | 0.82 | 0.910 | 0.905 (974e4ec) |
| `hostile` | 0.80 | 0.842 | 0.839 (76b3a97) |

The runs of 200,000 at earlier commits were on other seeds. Since 974e4ec the core has gained defences against [liars who keep back
manifests](../manifest-withholding.md) and [liars who swallow the base](../origin-seeding.md), and two rules about
[pauses](../pause-detection.md). Between 1cfe22e and now, no figure at 10,000 has moved by more than 0.004.

| other targets | stands at |
| --- | --- |
| `sim` and `swarm` within 0.02 | 0.935 and 0.935 at 2,000 (dbcc816); 0.934 at 200,000 and 0.935 at 25,600 (974e4ec) |
| `overload`, `rough` and `hostile` on real sockets, at 2,000 | 0.783, 0.911 and 0.839; all hold (76b3a97, seed 602). At 7b4ef4d `rough` fell short once, with one viewer under 99%; its [likely cause](../bandwidth-estimation.md#the-download) is mended |
| 200,000 on real sockets, at full payload | **not run**, for want of budget; 25,600 on 64 machines holds, at 0.935 (974e4ec) |
| A tenth of the machines destroyed, and the origin's power cut, at 10,000 or more | holds with 12,000, as do freezes, partitions and kills with 4,000 ([974e4ec](machines.md#the-main-runs-again-at-974e4ec)) |
| 20 power cuts of the origin | nothing lost, renumbered or reused in 21 (d5c48f7) |
| Real viewers behind shaped uplinks and NATs find their upload to within 20% | holds (7b306cc, `make test-netns`) |
| 200,000 on real sockets, with shortened payloads | 0.933, holds, on 76 screened machines (84df7ad). A first run gave 0.931 with **598 viewers under 99%**, all on one starved machine of 80 (22722d7; [both runs](machines.md#200000-on-real-sockets-with-shortened-payloads)) |
| An emulated viewer at full payload in 2.5 ms of CPU a second and 8 MB | 2.42 ms at the median, 2.45 at worst, and 0.3 MB, where the baseline takes 3.12 and 3.9; on faster machines, 1.8 ms. The fall in memory is the emulator's (151ec4d; [three runs each](machines.md#the-cost-of-a-viewer)) |
| The origin and tracker in one core and 1 GiB, at 7,000 joins a second | at most 0.23 cores and 105 MiB (496ac81) |
| 10,000 simulated in 90 s on 32 cores | 81 s at the median of 69, 81 and **107** (26f1253); 3545051, in turn with it, took 108, 66 and 60 |
| 200,000 simulated in 25 minutes and 24 GiB | 19 minutes and 18.0 GiB on 32 free cores (d8a65ed). At 76b3a97, 26.5 minutes and 19.7 GiB, on a shared machine of which it got about 17 cores |
| 2,000 seeds of the fault explorer, all clean | seeds 1 to 2,000 are clean, but the fixes were made against them. **Of 2,000 fresh ones, 1 fails**, by missing the base; none has a violation (76b3a97; [journal](fault-explorer.md)) |
| The independent check of real processes | holds at fa81884, with 3 of 7,934 segments missed. The run before **failed**, as a viewer limited to 100 kbit/s sent 108, and the cause is unmended. Some faults that it does not try are **only partly mended**: liars who win the origin's places, early or late play on a very slow path, and losing touch as a pause begins ([journal](../independent-check.md)) |
| The lowest cover with nobody queued, 1.25 or less | **1.26** ([below](#the-lowest-cover)) |
| Under 0.5% without a picture, in real browsers beside p2p-media-loader | at most 0.38%, in nine runs at 76b3a97 ([below](#against-p2p-media-loader)) |
| Memory, disk and delay flat for 105 minutes | holds: disk and delay unchanged; memory up by 3% in the swarm, under 2% in our other programs and 5% in Chromium (76b3a97; [the soak](#the-soak)) |

![Layers played in cup-final](img/cup-final-layers.svg)

## The lowest cover

`base-only` at 10,000 viewers on seed 201, with every viewer's upload scaled down, at 84df7ad.

| cover, at its lowest | 1.276 | 1.257 | 1.225 |
| --- | --- | --- | --- |
| viewing time spent queued | none | none | 0.06%, and 4 lost their places |
| viewers under 99% | 0 | 0 | 0 |

At 200,000 the lowest that we tried with nobody queued is 1.30. At 1.250, with 4,000 viewers and a 5 Mbps origin, two fell under 99%.
With admission switched off, a small mesh carries the base at 1.15 and not at 1.13 ([journal](../ablation.md)).

## Against published schedulers and the baseline

`cup-final` at 10,000 viewers on seed 101, with `--scheduler NAME`. This section and the next but one predate the work on admission and faults
(3545051 onwards), which moved `cup-final` by 0.001. The published schedulers share our seeding, link measurement and wire format;
[the journal](../published-schedulers.md) has their tuning, a lead of 0.10 on `herd`, and an early default trailing by 0.01 on `base-only`.

| | efficiency | worst 10 s | worst 1% | viewers under 99% | switches a minute | first picture, median |
| --- | --- | --- | --- | --- | --- | --- |
| **default** | **0.936** | 0.926 | 1.00 | 0 | 0.09 | 1.4 s |
| `prime+tide`: PRIME, aiming as we do | 0.911 | 0.901 | 1.00 | 0 | 0.11 | 2.3 s |
| `prime` | 0.901 | 0.886 | 1.00 | 7 | 3.2 | 2.5 s |
| the baseline (560d88e) | 0.874 | 0.763 | 0.78 | 0 | 4.7 | 1.3 s |
| `flow` | 0.870 | 0.861 | 1.00 | 3 | 3.0 | 1.9 s |
| `rarest` | 0.859 | 0.839 | 0.99 | 69 | 9.0 | 2.8 s |

![Efficiency over time](img/schedulers-efficiency.svg)

![Where the upload went](img/schedulers-upload.svg)

## Against p2p-media-loader

**Real browsers**, behind shaped uplinks drawn from `cup-final`, with `make compare`: medians of three runs with 40 viewers.
[comparison.md](../../docs/comparison.md) has every run, 10 and 20 viewers, and where the rival wins. Its bits buy more picture than ours, which are
layered.

| | no picture, since the first | Mbps played | origin, Mbps | first picture |
| --- | --- | --- | --- | --- |
| **layermesh** | **0.00%**; at worst 0.31% | **3.35** | 55.9 | 3.9 s |
| p2p-media-loader, five renditions | 2.15% | 1.67 | 54.0 | 1.3 s |
| p2p-media-loader, one rendition | 67.00% | 1.35 | 60.0 | 3.9 s |
| the five renditions, sharing off | 0.01% | 1.39 | 58.0 | 1.2 s |

## Size and delay

`cup-final` hardly changes with the audience. The last is at c717c28, on seed 1.

| `--viewers` | 1,000 | 3,000 | 10,000 | 30,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| efficiency | 0.936 | 0.937 | 0.936 | 0.935 | 0.934 |

With a shorter delay, slow uplinks drop out, since a block spends too long on them. Nobody falls under 99% of the base. These are 10,000
viewers, with `delay_ms` changed in a copy of the scenario.

| delay | 3 s | 4 s | 5 s | 6 s | 7 s | 8 s |
| --- | --- | --- | --- | --- | --- | --- |
| efficiency | 0.808 | 0.900 | 0.925 | 0.931 | 0.934 | 0.936 |
| upload used by the slower half | 54% | 77% | 89% | 92% | 94% | 95% |

![Efficiency at five delays](img/delay-efficiency.svg)

## Each mechanism switched off

```sh
scripts/ablate ageWeight=0 cup-final --viewers 1000 --seed 101
scripts/ablate ageWeight=0 scenarios/extra/lean.toml --viewers 2000 --seed 101
```

These are at d136eb6. In `lean` a block has as far to go as in a large mesh. Differences under 0.003 are noise.

| without | constants | `cup-final` | `lean` | |
| --- | --- | --- | --- | --- |
| nothing | | 0.934 | 0.884 | 0.14 and 0.50 switches a minute |
| recruiting children | `recruitAbove=1e9,ventureIdle=2` | 0.198 | 0.439 | |
| older blocks first | `ageWeight=0` | 0.855 | 0.781 | |
| the base starting behind | `baseStart=15` | 0.935 | 0.823 | |
| rarity | `rarityWeight=0,speedWeight=0` | 0.939 | 0.830 | |
| a budget for adverts | `advertShare=10` | 0.929 | 0.875 | |
| aiming at the measured supply | `payloadShare=10` | 0.932 | 0.886 | the worst 10 s lose 0.03 |
| short waits at a parent | `patience=0.4,mostPatience=3*time.Second` | 0.938 | 0.883 | 0.38 and 1.3 switches |
| hysteresis | `hysteresis=0.0` | 0.934 | 0.883 | 0.63 and 1.2 switches |
| holders' speed in rarity | `speedWeight=0` | 0.934 | 0.882 | |
| a penalty on further copies | `copyPenalty=0` | 0.936 | 0.881 | |
| lower layers first | `layerWeight=0` | 0.934 | 0.883 | |
| aiming lower after a miss | `missGain=0.0` | 0.934 | 0.885 | |
| rescuing the base | `rescueAge=0.0` | 0.935 | 0.885 | |
| sparing fast parents | `sparing=0` | 0.934 | 0.886 | removed in 825c3a0 |
| a least number of carriers | `leastCarriers=0` | 0.934 | 0.884 | removed |
| leaving layers that cannot be finished | `finishRate=1e9` | 0.934 | 0.885 | removed |
| a preference for seeds | `seedWeight=0` | 0.934 | 0.882 | removed |

Help from queued viewers (`helperCopies=1e9`) is worth 0.761 against 0.721 in `overload`, at 2,000. In `hostile` at 1,000, 0.804 falls to
0.695 without the defence against floods, and to 0.801 without the probes of the base that needs have since replaced.

The five rows from holders' speed to rescue show no gain in those two scenarios. Each has since been shown to earn its place elsewhere,
as has the retreat in trouble ([journal](../ablation.md); on seed 1, and the first two gains are near the noise):

| without | what is lost |
| --- | --- |
| holders' speed in rarity | 0.005 in `hostile` |
| a penalty on further copies | 0.002 to 0.004, in each of four scenarios |
| lower layers first | five times as many near misses of the base in `rough` |
| rescuing the base | in a tight mesh, 42 times with nothing whole to play next, against none |
| aiming lower after a miss; the retreat in trouble | seeds of the fault explorer, in small audiences whose tide is wrong |

The mechanisms added since 3545051 are not in these tables. Most were measured as they went in, on the cases that called for them: see
[admission](../admission-control.md), [the price of priority](../request-floods.md), [crowds](../flash-crowds.md),
[needs](../origin-seeding.md), [places](../origin-children.md), [bandwidth estimation](../bandwidth-estimation.md) and [the
explorer](../fault-explorer.md#what-it-found).

## The soak

`make soak`, at 76b3a97: **real** processes and real video for 105 minutes, on one machine that was busy with other work. It passes
[the rule fixed beforehand](../soak.md). So did three earlier ones.

Two broadcasts each have a Chromium tab. One is a swarm of 300 at 4 Mbps, whose fastest 15% are replaced and return every minute or so. The
other is the encoder and `layermesh origin` at 1 Mbps, with a native viewer who stays and a new visitor every 10 s. Figures are medians.

| | minutes 15 to 30 | minutes 90 to 105 |
| --- | --- | --- |
| Memory of the swarm, with its origin | 282 MB | 292 MB |
| of `layermesh origin`; `watch`; the encoder, without ffmpeg | 22.7; 20.2; 46.7 MB | 22.9; 20.5; 46.7 MB |
| of all Chromium's processes | 588 MB | 619 MB |
| of each tab's WebAssembly | 18.9; 11.5 MB | 19.7; 11.8 MB |
| of each tab's JavaScript | 2.9; 2.3 MB | 5.0; 3.5 MB |
| Each origin's segments on disk | 9.0; 15.1 MB | 9.0; 15.1 MB |
| Each tab's picture, behind live | 9.28; 9.29 s | 9.29; 9.30 s |

Of 6,300 segments, the swarm's tab skipped 3 and the other none. The first, which also served 17 Mbps, ran out of video 48 times, and the other 4. At
974e4ec those were 5 and none, with no skip. This time the machine also ran [twenty more browsers](p2p-media-loader.md#every-run) for a while, which
may be why; we did not trace it. The delay on the screen is the mesh's 8 s, the second that a segment takes to record, and the player's cushion; the
encoder's own time comes on top.

![Memory through the soak](img/soak-memory.svg)

## What most held it back

1. **Sudden change with little to spare.** The supply takes seconds to read and upper layers seconds to give up, and meanwhile the base falls behind.
That is many of the explorer's failures, the swings in the first 25 s of a tight mesh, and what a [very large poor crowd](../flash-crowds.md)
costs. 2. **A message or more for every block.** Headers take 5.4% of the audience's upload in `cup-final`. In a tight mesh headers, control and
handshakes take 12%, which is why the base needs a cover of 1.2 and not 1.0, and the first picture takes 8 s. 3. **Identities are free.** Nothing
rewards giving, so a tenth of the audience hostile costs 0.095 of efficiency. Liars who set out to win the origin's places could cost far more.
