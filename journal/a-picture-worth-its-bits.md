# A picture that is worth its bits: the encoder

**Decided.** x264 works as hard as the machine has time for. Above the base it makes a key frame every 2 s, and is shown a few pictures twice so that each
segment ends on an anchor. A new rate, size or preset is a new ffmpeg, which starts between two segments. The sound is mono. Passthrough leaves out renditions that waste the mesh's upload.

All figures are real, from ffmpeg 5.1 on a shared Xeon whose load average ran from 20 to 100 on 32 cores. *Worth* is as in [the results](../docs/results.md#the-picture), by PSNR and then by XPSNR.
Each figure is one run. Two runs of one clip differ by up to 3%, because x264's rate control depends on its threads' timing.

## The problem

Each layer is a whole rendition, so the main audience carried 2.9 Mbps and saw a picture worth 1,630. Most of the cure is [a ladder that fits the audience](../docs/operators/ladder.md),
which needs an encoder that can change its rates. The rest is more picture for each bit. Besides, an encoder that was short of CPU dropped whole seconds, and its sound stopped at 7.5 kHz.

## Settings

These were chosen on three clips, at 1,191 kbit/s and 720p30. Each row changes the one that it names.

| | worth | cores | |
| --- | --- | --- | --- |
| A: `faster`, a key frame each second, as in 0.4 | 1,131 / 1,176 | 0.9 | |
| B: A with one every 2 s | 1,252 / 1,298 | 1.0 | taken |
| B with `psy=0` | 1,251 / 1,298 | 1.0 | `faster` never used it, so turning it off keeps 0.4's look |
| B with that and `b-adapt=0` | 1,247 / 1,294 | 1.0 | the fixed pattern is all but free |
| C: the same with `medium` | 1,410 / 1,454 | 1.4 | taken |
| C with `slow` | 1,491 / 1,527 | 2.0 | taken, if there are the cores |
| C with `fast`, `veryfast`, `ultrafast` | 1,322, 1,165, 569 | 1.2, 0.5, 0.2 | |
| C with `superfast` and `mbtree=1` | 1,087 / 1,112 | 0.35 | taken, as the quickest |
| C with `partitions=i8x8,i4x4` | 1,392 / 1,437 | 1.1 | taken for four cores: a quarter of the CPU for 1% |
| C with `ref=2`, `ref=1` | 1,402, 1,363 | 1.3, 1.1 | the first is taken likewise |
| C with `subme=6`, `subme=8`, `trellis=2` | 1,338, 1,435, 1,441 | 1.3, 1.6, 1.8 | |
| C with `bframes=7` | 1,304 / 1,352 | 1.5 | |
| C with `aq-strength=0.8` | 1,535 / 1,502 | 1.4 | taken |
| C with `aq-strength=0.6` | 1,613 / 1,519 | 1.3 | it serves PSNR: by XPSNR, one clip of three lost 2% |
| C with `qcomp=0.5` | 1,448 / 1,488 | 1.4 | taken, and then taken back |

`direct=auto`, `weightp=0`, `me=dia`, `mixed-refs=0` and `deblock=1,1` each moved it by under 0.5%.

**`qcomp=0.5` gained by both measures, and looked worse.** In stills beside 0.4's, the background was sharper and a running dog was softer. It moves bits to whatever stays in the picture.
The dog's own PSNR was 39.45 dB without it and 39.06 with it. In sport, what moves is what people watch.

The base went from 354 to 392 with `medium`, and to 410 with `slow`, for 0.3, 0.4 and 0.6 cores. An earlier trial had found no gain there, with `psy` on. So the base gets the next better effort than the layers above it.
It stays at 432 lines: 360 gave 365, and 540 gave 363. At 900 kbit/s, 540 lines gave 1,145 where 720 gave 982, over all seven clips, so 720 lines now need 1,050.

| 400, 1,200 and 2,400 kbps, on four cores | 0.4 | now |
| --- | --- | --- |
| the three clips that chose the settings | 350, 1,142, 2,494 | 407, 1,492, 3,073 |
| four others | 316, 1,012, 2,350 | 371, 1,284, 2,850 |

## Never behind

The first effort comes from a table of costs and the number of cores. After that, the encoder measures how long each ffmpeg keeps its pictures waiting. That is exact when it matters, and needs nothing of the operating system.

- Easing off whenever one second was over 90% busy was too nervous. One run fell two efforts in five seconds with nothing else on its cores, where another held steady at 37 to 81%. Now the excess must add up to 0.3 s.
- It goes straight to an effort that would have been 70% busy. One step at a time would not do, since the feed's backlog is only 2 s.
- Only 250 ms of any one wait counts. Otherwise a machine that paused for three seconds would be taken for one that is three times too slow.
- It never tries a better effort than the cores suggest. To probe is to be late on purpose.
- With the lighter `medium` from the start, grainy 720p50 ran at 0.9 to 1.2 times live on four cores of the overloaded machine, where 0.4 ran at 1.0 to 1.1. So no one ffmpeg begins with over 40% of the cores. That starts 720p50 at `veryfast`, which ran at 1.2 and 1.4, and `medium` follows after 30 s if there is time.
- A trial encode at the start was not built. It would delay the first picture, and says nothing of a machine that is shared later.

With 720p50 at 400 and 3,600 kbps on four cores, six busy loops were started on the same cores. It went to `superfast` in 2 s, and to 540 lines 4 s later, and dropped no frame. On one core, three layers ran at 180 lines, and dropped none.
On two cores, a 1080p50 feed of 15 Mbps went out at 720p50 with `superfast`, and none was dropped. The effort changes only between segments, so with segments of over 2 s a sudden shortage can still cost video.
A preview keeps to the first effort, so that it does not depend on the machine's load.

## Ending a segment between key frames

A segment must end on an anchor, or its last pictures would need the next segment. With three B-frames, the anchors of a group are at 0, 4, 8 and so on, and a segment of 30 ends at 29.

| option | |
| --- | --- |
| Cut at the last anchor | At 30 and 50 fps a fall then loses one frame, and at 24 and 60 it loses three. Chromium has stalled at a hole of two. Every player would have to cope with layers of different lengths. |
| No B-frames | With no look-ahead either, that is worth 0.85 for each bit, against 1.11. |
| Ask for a P-frame | ffmpeg overwrites a picture's type, and x264's `qpfile` is only in its own program. |
| **Show up to three pictures twice**, where nothing refers to them, and throw those away | It costs 1.5%: 1,510 against 1,533. Every layer has exactly its segment's frames. |
| The same with grey pictures, which are cheaper to code | 1,045 against 1,418, on five clips, and the rate fell 11% short. |

Other encoders cannot be held to a pattern, so they keep a key frame in each segment. So does an encoder whose segments are being turned down, since any one might open a match or a take-over.

## Changing a rate

ffmpeg's command line cannot change x264's rate, and linking x264 would need cgo and a codec in the product. So the encoder closes one ffmpeg's input after a segment, and starts another with the next frame.
The old one finishes the pictures that it holds while the new one fills its look-ahead, so nothing is late. The sound's ffmpeg is never replaced, and the times are all counted in Go, so neither has a seam.
We expected a new ffmpeg to overshoot, since it starts with a full buffer. On grain, the first group after a fall from 1,500 to 400 had 376.
It undershoots instead. On three clips, its first second was 0.7 to 2.1 dB worse than the same second from an ffmpeg that had been running, its next 0.2 to 0.6, and its third within 0.3.

## Unreferenced frames

They were a tenth of a natural 720p50 rendition, and a quarter to a third of a grainy one. Nothing steers that, so a following ladder names the share that it has measured.
They get their own layer only above 30 fps. Half of 30 would be a step up with fewer frames than the base has. Captions go only in the frames that stay.

## Sound

This is the signal-to-noise ratio below 4 kHz, of a film's soundtrack and of synthetic speech over noise. Nobody listened.

| AAC-LC | reaches | dB |
| --- | --- | --- |
| stereo at 48 kbit/s, as in 0.4 | 7.5 kHz | 20.5, 17.7 |
| the same with `-cutoff 15500` | 15.5 | 9.1, 10.0 |
| stereo at 64, and at 80, with that | 15.5 | 18.6, 15.6; 21.6, 22.4 |
| **mono at 48** | 15.5 | 21.6, 22.1 |

So it is mono below 80. Opus would reach 20 kHz at 32, but HLS in MPEG-TS cannot carry it to most televisions. ffmpeg's own mix to mono was 3 dB louder than the source, so the encoder gives its own.

## Passthrough

Of 400, 800, 1,500, 2,800, 4,000 and 7,000 kbps, a viewer at the top fetched 16.5 Mbps, and showed 42% of it. It now fetches 8.9, and shows 79%. The limit of a quarter holds for the viewers in the middle too.
The lowest and the highest are always taken, even if they break that limit. With only one of them, either the picture would be poor, or slow viewers would have none.
