# The loader, in real browsers

All are **real**. [docs/comparison.md](../../docs/comparison.md) has the race's method, and [the journal](../loader.md) the loader's design.

## The race, with 8 viewers

`make compare COMPARE='-viewers 8 -audiences ample -window 16s'`, at 0b17c10f, on five cores of a busy machine.

| system | audience | seed | upload over demand | CDN to viewers % | all of the CDN % | with the origin % | requests a segment | stalls | no picture % | Mbps played | first picture s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| more-peers+urgent-2+fastest-share | ample | 101 | 3.73 | 59.4 | 59.4 | 59.5 | 0.80 | 3 | 0.00 | 3.01 | 1.69 |
| layermesh | ample | 101 | 3.73 | 1.8 | 26.7 | 43.1 | 1.00 | 0 | 0.00 | 3.00 | 1.45 |
| more-peers+urgent-2+fastest-share | ample | 102 | 3.83 | 36.5 | 36.5 | 36.6 | 0.53 | 3 | 0.39 | 3.00 | 1.25 |
| layermesh | ample | 102 | 3.83 | 1.8 | 26.8 | 44.2 | 1.00 | 0 | 0.00 | 3.00 | 1.25 |
| more-peers+urgent-2+fastest-share | ample | 103 | 3.13 | 63.3 | 63.3 | 63.4 | 0.75 | 0 | 0.00 | 3.00 | 1.64 |
| layermesh | ample | 103 | 3.14 | 2.1 | 27.2 | 44.2 | 1.00 | 0 | 0.00 | 3.00 | 1.52 |

## The race, with 40 viewers

`make compare COMPARE='-audiences ample -seeds N'`, at 95eb7902, alone on 32 cores of an AMD EPYC, with the default window of 60 s. These are all the runs. The mixed audience was not run again.

| system | audience | seed | upload over demand | CDN to viewers % | all of the CDN % | with the origin % | requests a segment | stalls | no picture % | Mbps played | first picture s | behind the camera s | machine busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| layermesh | ample | 101 | 3.44 | 1.8 | 6.8 | 10.7 | 1.00 | 0 | 0.00 | 3.00 | 1.35 | 8.0 | 78 |
| more-peers+urgent-2+fastest-share | ample | 101 | 3.44 | 70.0 | 70.0 | 70.1 | 0.88 | 6 | 0.01 | 3.00 | 1.27 | 7.8 | 51 |
| layermesh | ample | 102 | 3.35 | 2.0 | 7.0 | 11.1 | 1.00 | 0 | 0.00 | 3.00 | 1.32 | 7.8 | 82 |
| more-peers+urgent-2+fastest-share | ample | 102 | 3.35 | 71.0 | 71.0 | 71.1 | 0.88 | 7 | 0.03 | 3.00 | 1.34 | 7.8 | 50 |
| layermesh | ample | 103 | 3.30 | 1.8 | 6.8 | 10.9 | 1.00 | 0 | 0.00 | 3.00 | 1.33 | 7.7 | 79 |
| more-peers+urgent-2+fastest-share | ample | 103 | 3.31 | 71.3 | 71.3 | 71.4 | 0.90 | 9 | 0.10 | 3.00 | 1.34 | 8.1 | 50 |

Each run met the target: 0.10 of the rival's CDN bytes, or 0.15 to 0.16 with the origin's. Five of our seven points are the encoder's two copies.
A viewer of ours, with its share of the network and the servers, took about 0.63 of a core, and one of the rival's 0.40. In our run of seed 102, *busy* includes 8 to 16% that the machine's host took away.
The rival had half of the machine to spare, and took as much from the CDN as in the spoilt runs below. Its settings were chosen with 8 viewers, and others may suit 40 better.

## The race, with 40 viewers and too little CPU

At 0b17c10f, with `-window 40s`. The two audiences ran side by side, each on 16 of 32 cores. That was a mistake: a viewer had been reckoned at 0.28 of a core, and 0.4 was not enough.
The machine was 83 or 84% busy in each of the rival's runs, and 99% in each of ours. Twelve viewers on five cores had fallen in the same way, to 85% from the CDN, where eight took 2%.
The runs above, with the same ample audiences on twice the cores, point to CPU and not to the audience's size. But their commit is later, with mends to the loader and the peer, and it was not raced on 16 cores.

| system | audience | seed | upload over demand | CDN to viewers % | all of the CDN % | with the origin % | requests a segment | stalls | no picture % | Mbps played | first picture s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| more-peers+urgent-2+fast-share | mixed | 101 | 1.19 | 86.0 | 86.0 | 86.1 | 0.97 | 1 | 0.00 | 3.00 | 1.71 |
| layermesh | mixed | 101 | 1.19 | 71.2 | 76.2 | 80.6 | 2.67 | 0 | 0.00 | 3.00 | 1.40 |
| more-peers+urgent-2+fast-share | mixed | 102 | 1.12 | 87.3 | 87.3 | 87.4 | 0.97 | 0 | 0.00 | 3.00 | 1.44 |
| layermesh | mixed | 102 | 1.12 | 64.2 | 69.2 | 73.7 | 2.74 | 0 | 0.00 | 3.00 | 1.44 |
| more-peers+urgent-2+fast-share | mixed | 103 | 1.12 | 83.0 | 83.0 | 83.1 | 0.96 | 2 | 0.02 | 3.00 | 1.37 |
| layermesh | mixed | 103 | 1.12 | 70.6 | 75.6 | 80.0 | 2.64 | 1 | 0.00 | 3.00 | 1.46 |
| more-peers+urgent-2+fastest-share | ample | 101 | 3.44 | 70.2 | 70.2 | 70.3 | 0.88 | 5 | 0.05 | 3.00 | 1.70 |
| layermesh | ample | 101 | 3.44 | 65.1 | 70.1 | 74.7 | 2.54 | 3 | 0.00 | 3.00 | 1.40 |
| more-peers+urgent-2+fastest-share | ample | 102 | 3.35 | 69.5 | 69.5 | 69.6 | 0.88 | 11 | 0.14 | 3.00 | 1.46 |
| layermesh | ample | 102 | 3.34 | 63.3 | 68.3 | 72.7 | 2.46 | 2 | 0.00 | 3.00 | 1.50 |
| more-peers+urgent-2+fastest-share | ample | 103 | 3.31 | 72.1 | 72.1 | 72.2 | 0.90 | 5 | 0.09 | 3.00 | 1.46 |
| layermesh | ample | 103 | 3.30 | 71.5 | 76.5 | 81.0 | 2.72 | 3 | 0.00 | 3.00 | 1.46 |

## The rival's settings

One run each, with 8 viewers on seed 1, for 30 s. The rule was the fewest CDN bytes with a picture for 99.5% of the time. All have `more-peers`.
At its default threshold every request this close to live is urgent, and six viewers shared nothing.

| settings | audience | from the CDN % | stalls | no picture % |
| --- | --- | --- | --- | --- |
| `urgent-1` | ample | 48.9 | 24 | 5.67 |
| `urgent-1+fastest-share` | ample | 40.3 | 14 | 2.13 |
| `urgent-2` | ample | 67.6 | 4 | 0.03 |
| **`urgent-2+fastest-share`** | ample | 59.4 | 2 | 0.04 |
| `urgent-2+one-at-a-time` | ample | 61.8 | 2 | 0.38 |
| `urgent-3` | ample | 71.0 | 1 | 0.00 |
| **`urgent-2+fast-share`** | mixed | 92.6 | 0 | 0.00 |
| `urgent-2+fastest-share+one-at-a-time` | mixed | 93.0 | 0 | 0.00 |
| layermesh, with its encoder | mixed | 27.4 | 0 | 0.00 |

## The start, and the choice of quality

`make bench-loader`, just before 0b17c10f. Each pair is without the loader, and then with it. The first picture is the median of eleven, with an empty cache, at 20 Mbps and 40 ms. The rest are from one run, 8 s behind live.

| | hls.js | Shaka | video.js |
| --- | --- | --- | --- |
| first picture, ms | 871, 855 | 1,481, 1,444 | 1,017, 1,004 |
| its estimate of a line of 20 Mbps | 17.9, 14.8 | 10.7, 7.7 | 11.0, 9.2 |
| once that has fallen to 0.8 | 0.9, 1.0 | 0.8, 0.8 | 0.9, 0.9 |
| stalls | 0, 0 | 0, 0 | 0, 0 |

Each pair chose the same rendition. The estimate is 16 to 28% low, perhaps since it rests on the first few files. On an earlier build, a fall from 5 to 1.8 Mbps went unnoticed while the mesh carried nine tenths, with no stall.

## After the CDN was asked first

`make compare` with `-viewers 7 -window 30s`, on six cores of a busy machine. Each cell is the CDN's share of what viewers played, before and after [that change and the rules beside it](../loader.md#a-cdn-that-stands-still). Nobody stalled. These are all the runs.

| ample, seed 103 | mixed, seed 102 | mixed, seed 103 |
| --- | --- | --- |
| 4.5%, 4.5% | 4.6%, 4.6% | 6.0%, 12.6% |

The machine was busier in the last run, at 82% for 65%. Whether that was the cause is not known.
