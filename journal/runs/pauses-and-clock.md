# Pauses and the clock

The simulated and scripted runs behind [pause detection](../pause-detection.md) and [the clock](../clock-sync.md). Only the first
section is of the present design.

## Skips on evidence

Simulated runs with a skip reported over 1 s late, by the judge. They are `layermesh sim scenarios/extra/trickle.toml --seed N`, from 1 up, with the
event changed as each row says: 40 viewers, of whom 30% are hit for 30 s. Where there are two figures, the second is for the WebRTC wire, which
release 0.1's lab did not have.

| | release 0.1 (b67ec26), of 6 | 3 s on trust (39a0cc4), of 6 | **now**, of 12 |
| --- | --- | --- | --- |
| download cut to 50 to 200 kbps | 1 | 0; 4 | 0; 0 |
| download cut to 15 to 60 kbps | 0 | 5; 6 | 0; 0 |
| download cut to 5 to 20 kbps | 0 | 6; 6 | 0; 0 |
| download cut to 0.5 to 2 kbps | 0 | 6; 6 | **12; 12** |
| upload cut to 3 to 9 kbps | 0 | 0; 6 | 0; 0 |
| upload cut to 1 to 3 kbps | 0 | 6; 6 | 0; 0 |
| upload cut to 0.1 to 0.3 kbps | 0 | 6; 6 | 0; 0 |
| download cut to 5 to 20 kbps, and upload to 1 to 3 | 0 | 6; 6 | 0; 0 |
| a partition, or a freeze | 0 | 0; 0 | 0; 0 |
| one viewer cut off alone | 0 | 0 | 0 |
| delay of 2 s, segments of 250 ms: download cut to 15 to 60 kbps | 0 | 6; 6 | 0; **2** |
| the same: upload cut to 1 to 3 kbps | 0 | 6; 6 | 0; 0 |
| for 120 s: download cut to 15 to 60 kbps | 1 | not run | 0; 0 |
| for 120 s: upload cut to 1 to 3 kbps | 6 | not run | **12; 12** |

On the WebRTC wire, the rows with 5 kbps down are at the limit given below: drafts of this change had 1 to 3 late runs of 12 there, and one with the
download cut for 120 s. A viewer that is cut off or frozen reports its skips when it has word again. It owes none sooner, so that is no violation.

Uplinks choked to 9 to 18 kbps just after an outage, which is b67ec26's `layermesh explore --seed 292` under other seeds, had a violation in 0 of 400
runs at b67ec26, 5 of 200 with no trust at all, and 0 of 200 now.

- `layermesh explore --seeds 1000`, at 3217479: no violation, and one failure, seed 441, in which a viewer misses 2 of 96 segments. It is clean at
  b67ec26. Its scenario under seeds 1 to 24 has a viewer under 99% twice at b67ec26, and once at be31f7d.
- `layermesh sim --viewers 500 --seed 7` of `rough`, `base-only`, `overload`, `hostile` and `fast-exodus`: efficiency moved by 0.0013 at most, with
  nobody under 99%.

## Asking a tracker

We tuned on these:

| 300 near copies of seed 292 | runs with a violation |
| --- | --- |
| before (61066ad) | 3 |
| asking the tracker, with AskContacts for a probe | 24, of which 7 had late skips |
| a Probe that carries the Hello's nonce, and the newest segment taken even from a stale answer | 8, none with late skips |
| counting the skips that pass before the news of a return can arrive | 3 |
| asking twice in a delay however short, and never saying `off_air` while choked | **0** |

| | before (61066ad) | after (7cff15a) |
| --- | --- | --- |
| `layermesh explore`, seeds 1 to 600: failed | 5 | 9 |
| seeds 1 to 2,000 | 17 | 23 |
| seeds 7,001 to 8,200, which nothing was tuned on | 15 | 19 |
| 32 seeds that failed on either side, each with its longest round trip 1 to 8 ms longer: runs with a viewer under 99% | 162 of 256 | 153 of 256 |
| `layermesh sim rough --viewers 1000`, seeds 1 and 2: efficiency | 0.901, 0.901 | 0.900, 0.901 |
| the same: `join_p99_s` | 2.35, 2.55 | 2.35, 2.55 |

None of those runs has a violation. More seeds fail than before, and we cannot rule out a small real cost. But a longer Hello shifts the timing of
every run, and the marginal seeds, when run many times, do no worse. With `rough`'s origin down for 20 s and not 2, all 1,000 viewers are told
`off_air` once and none `queued`, before and after.

With the longer wait on waking (f502363), `layermesh explore` failed seeds 122, 296, 441, 674, 869 and 1175 of 1 to 1,200, none with a violation. Each
also fails at 305229b, where we ran the first 300 and those four. Seed 292's scenario had no violation under seeds 1 to 100. 2127658 altered one run
of seeds 1 to 400, and none failed.

**Not skipping in silence** (95430c7). We looked for the harm in a viewer that has lost every neighbour while the tracker is busy, which was the wrong
place, and found no violation in:

- `layermesh explore --seeds 2000`, all clean (made before 02923b1 was merged; seeds 1 to 400 again after); and seed 292's scenario, of choked
  uplinks, under seeds 1 to 100.
- Eight runs of `fast-exodus`'s audience at 2,000 viewers, in which 80% or 90% crash at once, the fastest or at random. The tracker's `replyShare` was
  cut to a hundredth, as if for 200,000. That is too few viewers to rule out one in a real 200,000.

We also ran one `layermesh watch` on loopback with each build. It joined 2 s before a feed of 15 segments; the origin was then killed for 30 s, and a
new feed made 30 more.

| | before (a3909a5) | after (95430c7) |
| --- | --- | --- |
| segments played, of the 30 | 6 | 30 |
| told `queued` before its first picture | for 1 s | no |

## Guessing the time

| | four steady trips (305229b) | the later bound | **the middle, unless** |
| --- | --- | --- | --- |
| `layermesh sim scenarios/extra/far.toml`, seeds 1 to 3: violations | 17,076; 16,495; 19,569 | 23,236; 23,275; 23,268 | **0; 0; 0** |
| the same: `join_p50_s` | 7.6, 7.2, 7.3 | 8.7, 8.2, 8.2 | 8.5, 8.3, 8.5 |

Each row below is 20 scripted viewers, made with `farFromTracker` in `peer/clock_test.go`, whose parents are near. It gives the longest wait for a
picture, and how many played any segment late, or over a segment early, in the minute after.

| segment; way there; way back, in ms | four steady trips | the later bound | **the middle, unless** |
| --- | --- | --- | --- |
| 1,000; 500 to 750 each | 85 s | 12 s | 12 s |
| 250; 150 to 300 each | none in 3 minutes | 8 s | 8 s |
| 1,000; 1,200 each | 12 s, 20 late | 12 s, 20 early | 13 s |
| 250; 400 each | 6 s, 20 late | 8 s, 20 early | 8 s |
| 250; 350 to 450 each | 33 s, 20 late | 8 s, 20 early | 8 s, **20 early** |
| 250; 20; 350 to 750 | none in 3 minutes, 14 late | 8 s | 8 s |
| 1,000; 20; 1,300 to 1,900 | 145 s, 20 late | 13 s | 13 s |
| 1,000; 0; 1,800 | 13 s, 20 late | 11 s | 13 s |
| 250; 350 to 750; 20 | none in 3 minutes | 8 s, 20 early | 8 s, **1 early** |
| 1,000; 1,300 to 1,900; 20 | none in 3 minutes | 13 s, 20 early | 12 s |
| 1,000; 1,800; 0 | 12 s | 11 s, 20 early | 12 s |

At 0c211d7 a viewer asked until it had twelve answers. It could be over a segment early if the way there always took over a segment. It was late only
if the way back always took over 0.9 of a segment and 100 ms, exceeded the way there by over 200 ms, hardly varied, and its manifests were held up
too. One whose trips agreed waited up to 3 s longer. It had no picture beyond 4 s, and could be early until its next appointment, up to 20 minutes.

From 2ead1d1 it asked again whenever its doubt had lasted a quarter longer. Jitter moved a picture at most 0.7 of a segment before the middle, unless
the way back varied half as much again as the way there. With segments of 1 s, 2.5 s there and none back played 1.25 s early; none there and 2.5 s
back, with parents 3 s behind, played 1.25 s late.

Each row is 20 scripted viewers made with `farFromTracker`, on seeds that nothing was tuned on. *Lag* is how old the newest segment that parents hold
is. These are the rows, of 25, in which anyone was wrong or had no picture.

| segment; way there; way back; lag, in ms | before (4410f7e) | after (8d1a883) |
| --- | --- | --- |
| 250; 350 to 450 each | 20 early | 2 early |
| 250; 250 to 450 each | 6 early | 1 early |
| 1,000; 1,000 to 1,500 each | 16 early | 1 early |
| the same, with a lag of 2,000 | 13 early, and not all had a picture in a minute | 1 early |
| 1,000; 2,100 to 2,150 each | no picture | none wrong; a picture within 26 s |
| 1,000; 3,000 to 3,500 each | no picture | none wrong; within 38 s |
| 250; 350 to 750; 20 | 4 early | 1 early |
| 1,000; 1,200; 1,200 to 1,400; 2,000 | 3 early | **10 early** |
| 1,000; 20 to 220; 1,300 to 1,900; 2,000 | 1 late | none wrong |
| 1,000; 20 to 60; 2,500 to 3,100; 3,000 | 9 late | none wrong |
| 1,000; 20 to 220; 2,500 to 3,100; 3,000 | 5 late | **10 late** |
| all 500 viewers | 62 early, 15 late | 16 early, 10 late |

`layermesh explore --seeds 300` fails none, before or after. Of seeds 301 to 1,200, the same two fail on both sides (341 and 733).
`layermesh sim rough --viewers 2000`, seeds 11 and 12, has an efficiency of 0.910 and 0.904 before and 0.911 and 0.904 after, with the same joining
times and nobody under 99%. `scenarios/extra/far.toml` has no violation on seeds 1 to 3, before or after.
