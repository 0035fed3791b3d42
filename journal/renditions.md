# A chain of H.264 renditions

**Decided.** Each layer is a whole H.264 rendition in CMAF, and the default ladder is 400, 1,200 and 2,400 kbps. It looks much better
than layered VP9 did for the same bits, and it is the format that screens decode in hardware. `layermesh encode` runs one ffmpeg to decode,
and one for each track. x264 holds back 0.6 s of pictures. The encoder chooses the ladder, and its first segment fixes it at the origin.

**Superseded in part** by [a-picture-worth-its-bits](a-picture-worth-its-bits.md): the default ladder, the presets and the key frames have changed.

All figures are real, from ffmpeg 5.1 on a shared AMD EPYC with no GPU. The machine was often overloaded, and its host took up to half
of its time, so each timed figure says which kind of run it was.

## The problem, and the designs

*Worth* is the rate at which x264 (medium, at its best size) has the same PSNR, as a geometric mean over natural 720p30 clips. None was
broadcast sport. The clips are other people's, so they are not here; `layermesh encode CLIP --preview DIR` makes the files to score.
The first five rows are from a study at b67ec26 on four clips, and the last is from three of them.

| design | at 400 kbps | at 1,600 | at 4,000 | |
| --- | --- | --- | --- | --- |
| VP9, five layers, as in 0.1 (removed by 23c9702) | 107 | 458 | 1,478 | |
| VP9, five layers, tuned | 310 | 1,102 | 2,732 | 4.4 cores at 720p50; decoded in software |
| AV1, three layers, tuned | 315 | 1,572 | 3,022 | Safari needs a hardware decoder |
| H.264, a chain of five | 348 | 628 | 1,353 | the lower steps use up the bits |
| H.264, the base and any one rendition | 348 | 1,143 | 3,732 | plays a layer without those below it, against promise 1 |
| **H.264, a chain of three, as built** | **350** | **1,138** | **2,497** | |

## What x264 is given

The boxes of CMAF take 18 kbps of the base, which leaves 334 for its picture. Each row is one run, with three threads unless it says.

| the base | worth | | 720p | at 1,191 | at 2,391 |
| --- | --- | --- | --- | --- | --- |
| 360 lines, faster, 24 frames of look-ahead | 338 | | faster, 30 frames | 1,162 | 2,543 |
| 360, medium, 24 | 338 | | faster, 24 | 1,150 | 2,512 |
| 540, medium, 24, two threads | 325 | | faster, 15 | 1,133 | 2,470 |
| 432, medium, 24, two threads | 356 | | veryfast, 24 | 1,060 | 2,326 |
| 432, faster, 15 | 343 | | | | |
| **432, faster, 18, one thread** | **350** | | | | |

So the base has 432 lines, a slower preset buys it nothing, and the second half of a second's look-ahead buys under 3%.
Beyond 720p30 the preset is veryfast. That costs about 8% of the worth, but on the overloaded machine natural 720p50 took 4.1 cores
with faster and 2.7 with veryfast.

`BenchmarkLive720p50`, on four cores: 1.88 and 1.87 times live when they were free, and 1.06 and 0.57 when they were shared.

## The delay

`BenchmarkCameraToScreen` first read 11.1 and 11.2 s, with 0.7 s of look-ahead. ffmpeg's decoder starts a thread for each core, and each holds
a frame, so it now has three. The next run, on an overloaded machine, read 12.0, 11.6 and 10.2 s at 25, 30 and 50 frames a second. The
origin's timetable starts from the first segment, and the encoder had made that a second late. Its pipes now hold 1 MB, in place of 64 kB.
Two runs since have read 10.36, 10.32 and 10.20 s, with raised priority on a busy machine, and 10.29, 10.23 and 10.18 s on a quiet one.
An encoder that is short of CPU as it starts still delays the broadcast, and the timetable wins back only 2 ms a second. (Since mended: [feed-7](bugs/feed-7.md).)

## Switching

`BenchmarkSwitching` changes rendition every second for two minutes, and reads the screen and the speaker from outside the browser.
These are all its full runs, in order. Only the steady ones did not switch. The last column is how far the sound was behind the picture.

| browser | frames a second | frames lost | gaps in the sound | ms, in the last run (and the worst) |
| --- | --- | --- | --- | --- |
| Chromium 156 | 30 | 119, 9, **0** of 3,600 | 12, 0, 0 | 1 to 12 (−81) |
| | 50 | 40, 1, **0** of 5,000 | 0, 0, 0 | −9 to 13 (−24) |
| | 30 and 50, steady | 0; 685 of 6,000 | 0; 25 | (−67) |
| Firefox 153 | 30 | 186, **0** of 3,600 | 0, 0 | −16 to −4 (−101) |
| | 50 | 646, 12, **0** of 5,000 | 0, 0, 0 | −17 to −10 (−368) |
| | 30 and 50, steady | 2; 12 of 6,000 | 0; 0 | (−50) |
| WebKitGTK 2.50 | 30 | 24 of 3,600 | 0 | −157 to −77 |
| | 30, steady | 0 | 1 | −103 to −78 |

The bad runs came when the machine was overloaded, and then a steady picture suffers too. But a switch is where a busy browser loses a frame first,
most often on rising from the base. We guessed that the new header was to blame, and tried parameter sets in the pictures instead: 39 frames were lost
in Chromium and 27 in Firefox, at the same places. So each switch gives a header, as iPhones are said to want. WebKit's sound is early whether it
switches or not, and in two of its runs it refused a segment near the start, and the page restarted it.

## One ffmpeg, or several

One ffmpeg could decode and encode it all. But it must be told the frame rate before the feed has come, it has no sound to encode
if the feed has none, and nobody can drop a second when it falls behind. So raw frames pass through Go, as they did, and that option was not built.

- **The frame rate** is judged from the first ten pictures. The deinterlacer always claims twice the feed's rate, whether or not it makes a picture of
  each field.
- **Captions** do not survive as raw video. The decoder also encodes a 16×16 corner as MPEG-2, which has room for them, and Go
  puts them into each rendition. That works for any codec in and any encoder out, and for a base at half the rate.
- **59.94 frames a second** makes segments of 1.001 s, which is within the 0.2% that the timetable follows.

## What else went wrong

- Two clips were worth 50 and 2 kbps. Their pixels were 0.1% off square, so they were fitted with a bar of one pixel, which moved all
  the rest. A picture within 2% of the right shape is now stretched.
- Both browsers had gaps of 2 to 4 ms in the sound, at the same moments. AAC at 48 kbps had dented the test's tone where it
  jumped in level. The tone now swells.
