# Measuring against p2p-media-loader

A broadcaster who wants viewers to share, and to host it all, would pick p2p-media-loader. [docs/comparison.md](../docs/comparison.md) has the
result. This is how we tried to keep it fair, and how the rival's settings were found.

## Choices

- **A browser for each home.** The browser tests have many tabs in one Chromium, but a tab has no address of its own for the kernel to shape.
  So the comparison lives with the homes of `make test-netns`, and gets their NATs and distance too. A probe reports by the console, since
  anything sent over the network would queue in the uplink that is being measured.
- **One feed, and each system's own encoder.** The demo's clip is padded to 4 Mbps, and padding never reaches a decoder. With a grainy feed the
  `<video>`'s count of decoded bytes is the bitrate played, and neither player has to be asked.
- **The time is drawn in the picture**, because the two mean different things by a delay. `liveSyncDuration` 9 put the rival 10.4 s behind the
  camera, and 8 puts it level with us.
- **Uplinks have 200 ms of buffer**, not the second of the other test. We pace our uploads and the rival does not, so a long buffer should
  hurt it more. That was not measured.
- **Browsers yield the CPU to the encoder and the network.** Before they did, one run of ours read 11.2 s behind the camera and one of the
  rival's 5.4 s. We take both for a feed that ran unevenly, but did not show it.

## Finding its best settings

```sh
make compare COMPARE='-viewers 40 -seeds 1 -systems fast-share+more-peers+urgent-4,cautious'
```

The names are in `internal/e2e/testdata/compare/settings.json`. Each row is one run on seed 1, which the results do not use. *No picture* is in the
measured minute, then since each viewer's first picture. The rule was: the most video, with under 0.5% of the minute without a picture.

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

hls.js's worker is off throughout: in an early trial, with hls.js 1.6, it took away buffers that the loader still needed, and nine viewers
of ten stopped.

## Our own runs on seed 1

Nothing in layermesh was tuned or changed for the comparison.

| machine | viewers | no picture, % | Mbps played | first picture, median |
| --- | --- | --- | --- | --- |
| quiet | 40 | 0.00, 0.00 | 3.62 | 4.0 s |
| quiet, but for 40 of the rival's browsers | 10 | 0.00, 0.00 | 3.97 | 3.6 s |
| a load of 60 on 32 cores | 10 | 0.00, 0.13 | 3.57 | 5.2 s |

On the overloaded machine one segment was skipped, and six viewers fell to one or two layers and took about twenty seconds to climb back.
A pause of the browser may be read as a full downlink, whose estimate recovers slowly. That is a guess, and a slow phone may meet it.

The surprise was that with five renditions and 20 viewers the rival played less than with sharing switched off. Its viewers share only within a
rendition, which splits a small audience, but we did not trace the cause.

## The earlier comparison

The whole comparison was first run at 696f424, and the core changed a good deal afterwards. [docs/comparison.md](../docs/comparison.md) has the repeat, at 76b3a97.
Every earlier run is in that page's history, at a3909a5. These are the medians: Mbps played, and the share of the time with no picture since the first.

| viewers | layermesh, 696f424 | 76b3a97 | five renditions, then | now |
| --- | --- | --- | --- | --- |
| 10 | 4.00; 0.00% | 4.00; 0.00% | 4.00; 0.00% | 4.00; 0.01% |
| 20 | 4.00; 0.00% | 3.63; 0.06% | 2.62; 0.32% | 2.63; 0.53% |
| 40 | 3.07; 0.09% | 3.35; 0.00% | 1.66; 2.01% | 1.67; 2.15% |

Ours move with the CPU that the browsers get, and the rival's hardly do. At 40, three more runs at 2b1879d, on a quiet host, played 3.43 to 3.77 Mbps with a picture throughout.
One rehearsal at a3909a5, on seed 104 and partly beside simulations, played 2.65.
