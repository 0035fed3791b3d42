# Against p2p-media-loader

Real browsers. docs/comparison.md had the method and the medians until release 0.4, and [the journal](../p2p-media-loader.md) what
keeps it fair.

## Every run

At 76b3a97, with Chromium 156 and BBR for TCP, on virtual machines of 32 cores whose hosts had other tenants. The systems took turns. The runs of 40
had a machine to themselves. Those of 10 and 20 shared theirs with [the soak](release-0.1.md#the-soak), which takes about five cores and is counted in
*machine busy*. *First picture* is the median viewer's, and then the worst.

| system | viewers | seed | no picture % | since first picture % | Mbps played | origin Mbps | viewers' upload used % | first picture s | worst | behind live s | machine busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| layermesh | 10 | 101 | 0.00 | 0.00 | 4.01 | 39.8 | 25 | 3.3 | 4.3 | 9.5 | 55 |
| layermesh | 10 | 102 | 0.00 | 0.00 | 4.00 | 38.8 | 25 | 3.2 | 3.8 | 9.5 | 59 |
| layermesh | 10 | 103 | 0.00 | 0.00 | 4.00 | 38.2 | 27 | 2.7 | 3.7 | 9.4 | 56 |
| five-renditions | 10 | 101 | 0.00 | 0.19 | 4.00 | 40.3 | 29 | 1.1 | 1.6 | 9.0 | 49 |
| five-renditions | 10 | 102 | 0.00 | 0.01 | 4.00 | 40.6 | 23 | 1.1 | 1.5 | 8.9 | 48 |
| five-renditions | 10 | 103 | 0.00 | 0.00 | 4.00 | 40.4 | 17 | 1.1 | 1.6 | 9.1 | 49 |
| one-rendition | 10 | 101 | 0.00 | 0.00 | 4.00 | 41.3 | 12 | 1.5 | 2.2 | 9.3 | 38 |
| one-rendition | 10 | 102 | 0.00 | 0.00 | 4.00 | 41.0 | 17 | 1.5 | 1.8 | 9.7 | 44 |
| one-rendition | 10 | 103 | 0.08 | 0.06 | 4.00 | 40.6 | 41 | 1.3 | 1.8 | 9.5 | 50 |
| no-peers | 10 | 101 | 0.00 | 0.00 | 4.00 | 41.6 | 3 | 1.2 | 1.7 | 9.3 | 39 |
| no-peers | 10 | 102 | 0.00 | 0.00 | 4.00 | 41.6 | 2 | 1.2 | 1.7 | 9.0 | 39 |
| no-peers | 10 | 103 | 0.00 | 0.00 | 4.00 | 41.5 | 2 | 1.1 | 1.6 | 9.0 | 32 |
| layermesh | 20 | 101 | 0.00 | 0.00 | 4.00 | 52.6 | 64 | 3.8 | 5.3 | 9.5 | 79 |
| layermesh | 20 | 102 | 0.07 | 0.06 | 3.63 | 54.4 | 49 | 3.9 | 6.1 | 9.5 | 82 |
| layermesh | 20 | 103 | 0.19 | 0.15 | 3.32 | 52.7 | 55 | 4.0 | 8.3 | 9.8 | 85 |
| five-renditions | 20 | 101 | 0.00 | 1.05 | 2.65 | 52.0 | 33 | 1.4 | 1.6 | 9.9 | 56 |
| five-renditions | 20 | 102 | 0.00 | 0.36 | 2.63 | 53.5 | 20 | 1.3 | 1.8 | 9.4 | 67 |
| five-renditions | 20 | 103 | 0.00 | 0.53 | 2.61 | 52.9 | 26 | 1.3 | 1.7 | 9.4 | 58 |
| one-rendition | 20 | 101 | 31.57 | 29.84 | 2.88 | 59.9 | 42 | 1.9 | 3.7 | 16.2 | 68 |
| one-rendition | 20 | 102 | 34.06 | 30.98 | 2.85 | 56.4 | 35 | 2.1 | 3.7 | 15.6 | 70 |
| one-rendition | 20 | 103 | 36.09 | 32.94 | 2.74 | 59.5 | 31 | 1.7 | 3.6 | 14.6 | 70 |
| no-peers | 20 | 101 | 0.00 | 0.00 | 2.82 | 58.8 | 2 | 1.3 | 1.6 | 9.1 | 58 |
| no-peers | 20 | 102 | 0.00 | 0.00 | 2.87 | 59.5 | 2 | 1.3 | 1.7 | 9.4 | 53 |
| no-peers | 20 | 103 | 64.11 | 47.99 | 0.86 | 20.6 | 1 | 2.1 | 3.4 | 5.7 | 84 |
| layermesh | 40 | 101 | 0.38 | 0.31 | 3.02 | 55.1 | 62 | 4.4 | 6.6 | 9.5 | 84 |
| layermesh | 40 | 102 | 0.00 | 0.00 | 3.38 | 56.2 | 75 | 3.6 | 4.9 | 9.5 | 85 |
| layermesh | 40 | 103 | 0.00 | 0.00 | 3.35 | 55.9 | 75 | 3.9 | 5.3 | 9.6 | 85 |
| five-renditions | 40 | 101 | 0.00 | 2.15 | 1.75 | 49.8 | 32 | 1.3 | 1.9 | 9.9 | 46 |
| five-renditions | 40 | 102 | 0.41 | 2.40 | 1.49 | 54.0 | 19 | 1.3 | 1.8 | 9.9 | 41 |
| five-renditions | 40 | 103 | 0.39 | 2.09 | 1.67 | 56.1 | 22 | 1.3 | 1.9 | 9.8 | 43 |
| one-rendition | 40 | 101 | 67.25 | 64.74 | 1.49 | 60.0 | 30 | 3.9 | 8.7 | 22.3 | 41 |
| one-rendition | 40 | 102 | 70.60 | 67.00 | 1.35 | 60.0 | 29 | 3.6 | 8.1 | 22.8 | 52 |
| one-rendition | 40 | 103 | 70.86 | 67.50 | 1.34 | 60.0 | 20 | 4.1 | 8.6 | 22.4 | 34 |
| no-peers | 40 | 101 | 0.00 | 0.01 | 1.37 | 58.0 | 1 | 1.2 | 1.6 | 9.2 | 26 |
| no-peers | 40 | 102 | 0.00 | 0.00 | 1.39 | 57.4 | 1 | 1.2 | 1.5 | 9.2 | 24 |
| no-peers | 40 | 103 | 0.00 | 0.01 | 1.41 | 58.6 | 1 | 1.3 | 1.7 | 9.2 | 25 |

The last run of `no-peers` at 20 is no fault of HLS, as far as we can tell: the machine was unusually busy, and its origin sent a third of what it
could. We did not trace it, and it does not move the median. Our own runs of 20 seem to have been short of CPU too. In [an earlier
comparison](p2p-media-loader.md#the-earlier-comparison), on a machine of their own, they played 4.0 Mbps.

## Finding its best settings

```sh
make compare COMPARE='-viewers 40 -seeds 1 -systems fast-share+more-peers+urgent-4,cautious'
```

The names are in `internal/lab/e2e/testdata/compare/settings.json`. Each row is one run on seed 1, which the results do not use. *No picture* is in
the measured minute, then since each viewer's first picture. The rule was: the most video, with under 0.5% of the minute without a picture.

**Five renditions.** The runs of 40 were two at a time on a machine with nothing else to do. Those of 20 were on a busy one.
The rows down to the first run of `no-peers` came before browsers yielded the CPU.

| settings | viewers | no picture, % | Mbps played | origin, Mbps |
| --- | --- | --- | --- | --- |
| `common`: the next 3 s are urgent, and come from the origin | 40 | 5.20, 8.03 | 1.62 | 49.9 |
| `urgent-2` | 40 | 18.00, 22.71 | 1.47 | 54.6 |
| `urgent-5` | 40 | 0.00, 1.62 | 1.49 | 47.9 |
| `urgent-15`, its default | 40 | 0.00, 1.90 | 1.31 | 56.6 |
| `one-at-a-time` | 40 | 2.21, 3.49 | 1.61 | 52.6 |
| `cautious` | 40 | 0.00, 0.19 | 1.39 | 41.0 |
| `more-peers` | 40 | 0.24, 2.54 | 1.62 | 52.2 |
| `fast-share` | 40 | 0.16, 2.81 | 1.71 | 52.0 |
| `no-peers`, twice | 40 | 0.00, 0.01; 0.00, 0.01 | 1.40; 1.38 | 58.2; 57.4 |
| **`fast-share+more-peers+urgent-4`** | 40 | 0.07, 1.71 | 1.67 | 57.4 |
| `fast-share+more-peers+urgent-5` | 40 | 0.00, 1.53 | 1.52 | 53.4 |
| `fast-share+more-peers+urgent-4+wary` | 40 | 0.00, 0.60 | 1.41 | 52.5 |
| `fast-share+more-peers+urgent-4+cautious` | 40 | 0.00, 0.19 | 1.18 | 44.3 |
| `more-peers+urgent-4+wary` | 40 | 0.41, 1.29 | 1.23 | 41.7 |
| **`fast-share+more-peers+urgent-4`** | 20 | 0.02, 0.42 | 2.60 | 50.4 |
| `fast-share+more-peers+urgent-5` | 20 | 0.00, 0.42 | 2.64 | 52.5 |
| `fast-share+more-peers+urgent-4+wary` | 20 | 0.00, 0.25 | 2.59 | 50.9 |
| `fast-share+more-peers+urgent-5+low-start` | 20 | 0.00, 0.90 | 2.56 | 47.2 |
| `fast-share+more-peers+urgent-4+cautious+low-start` | 20 | 0.00, 0.02 | 2.12 | 41.3 |
| `more-peers+urgent-4+wary+low-start` | 20 | 0.01, 0.77 | 2.23 | 44.1 |
| `no-peers` | 20 | 0.00, 0.00 | 2.80 | 58.2 |

`fast-share` alone played 0.04 Mbps more than the setting in bold, which one run cannot tell from noise, and stalled more. `no-peers` stalled
least of all, so it is in the results too.

**One rendition**, on the busy machine. At 20 viewers no setting matters: they play about what the origin can send.

| `single+…` | viewers | no picture, % | Mbps played | origin, Mbps |
| --- | --- | --- | --- | --- |
| nothing more | 20 | 35.73, 31.89 | 2.76 | 56.3 |
| `urgent-2` | 20 | 38.66, 36.63 | 2.70 | 56.1 |
| `fast-share` | 20 | 33.05, 30.19 | 2.88 | 58.5 |
| **`fastest-share+more-peers`** | 20 | 31.97, 30.77 | 2.90 | 57.7 |
| `fast-share+more-peers+urgent-5` | 20 | 31.38, 29.02 | 2.81 | 59.7 |
| `no-peers` | 20 | 34.46, 32.26 | 2.87 | 59.1 |
| nothing more | 10 | 3.63, 4.00 | 3.86 | 39.2 |
| **`fastest-share+more-peers`** | 10 | 0.00, 0.00 | 4.00 | 40.4 |

## Our own runs on seed 1

Nothing in layermesh was tuned or changed for the comparison.

| machine | viewers | no picture, % | Mbps played | first picture, median |
| --- | --- | --- | --- | --- |
| quiet | 40 | 0.00, 0.00 | 3.62 | 4.0 s |
| quiet, but for 40 of the rival's browsers | 10 | 0.00, 0.00 | 3.97 | 3.6 s |
| a load of 60 on 32 cores | 10 | 0.00, 0.13 | 3.57 | 5.2 s |

## The earlier comparison

The whole comparison was first run at 696f424, and the core changed a good deal afterwards. [docs/comparison.md](../../docs/comparison.md) has the
repeat, at 76b3a97. Every earlier run is in that page's history, at a3909a5. These are the medians: Mbps played, and the share of the time with no
picture since the first.

| viewers | layermesh, 696f424 | 76b3a97 | five renditions, then | now |
| --- | --- | --- | --- | --- |
| 10 | 4.00; 0.00% | 4.00; 0.00% | 4.00; 0.00% | 4.00; 0.01% |
| 20 | 4.00; 0.00% | 3.63; 0.06% | 2.62; 0.32% | 2.63; 0.53% |
| 40 | 3.07; 0.09% | 3.35; 0.00% | 1.66; 2.01% | 1.67; 2.15% |

Ours move with the CPU that the browsers get, and the rival's hardly do. At 40, three more runs at 2b1879d, on a quiet host, played 3.43 to 3.77 Mbps
with a picture throughout. One rehearsal at a3909a5, on seed 104 and partly beside simulations, played 2.65.
