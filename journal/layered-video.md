# Getting layered VP9 in and out

**Replaced** by [a chain of H.264 renditions](renditions.md). What it says of the pipe from ffmpeg, of ffplay and of skips still holds.

The mesh needs layers that truly nest, and viewers need video that ordinary players accept. libvpx's spatial layers give the
first. Most of the work was the second. Figures are from libvpx 1.12 and ffmpeg 5.1 on a shared AMD EPYC.

## How fast to encode

`taskset -c 24-27 go test -tags libvpx -run '^$' -bench 720p30 ./internal/media/svc`, five layers of grainy, panning 720p30:

| libvpx speed | times live, machine quiet | with a load average of 40 on 32 cores |
| --- | --- | --- |
| 6 | 0.86 | 0.91 |
| 7 | 0.97 | 0.99 |
| 8 | 1.07 | 1.00 |
| **9** | **1.73** | **1.24** |

We had expected to use 7. On this footage only 9 is safely live, so it is the default. (The first column was measured before the
references below were set by hand.) With ffmpeg decoding an 8 Mbps SRT feed on the same four cores of the loaded machine, the
encoder was 86 to 97% busy and dropped nothing in 40 s. That is little to spare, and is why it warns at 90%.

## One pipe from ffmpeg

Pictures and sound could come down two pipes, but ffmpeg fails when an output has no stream, and a listener cannot know in advance
whether its feed has sound. So both come in one AVI stream, which takes about 50 lines to read. Each picture is paired with its own
samples at once. After that, dropping frames when behind, or carrying on a segment from a feed that has returned, cannot part sound
from picture, and needs no code of its own.

## What went wrong

- **The base named a picture that it could not use.** With libvpx's own references, ffmpeg warned of "Invalid ref frame dimensions"
  at every frame whenever the top layers were played. We guessed at the long-term reference, and turning that off changed nothing.
  Setting each layer's references by hand removed the warnings. The first try cost 0.4 dB at the top, because on a key frame it
  offered the layer below as the golden reference, not the last. With that swapped, quality was as before: 26.3, 27.3, 27.7, 28.5
  and 29.3 dB in `TestEachLayerKeepsItsRateAndImprovesThePicture`.
- **One layer ignored its rate**: 1,576 kbit/s for a target of 300. The layered mode is now off for a ladder of one.
- **HLS seemed to lose frames**: 108 pictures in four seconds, not 120, with several decoder threads but not with one. We suspected
  our rewriting of frame headers. But the pictures' checksums were right and only their times were wrong, and the same bytes from a
  file gave 120. It appears that ffmpeg's command line takes the decoder's shorter delay, when layers are added, for a break in the
  stream. `-copyts` cures it, and the test uses that.
- **ffplay stuttered on the pipe**: 136 frames dropped in 25 s, by its own count. Fragments come just as they are due, so it ran dry
  before each. Holding the first back for 0.8 s, and the first after any gap, brought that to 3.

## Skips

A skipped segment could leave a hole in the timeline, or none. Holes need a different remedy in each player: a seek in a browser, a
tag in HLS. With none, a player just waits, for as long as the skip lasts, and so is no further from live afterwards. We built
only that. Its price is that a recording is shorter than the match by whatever was skipped.
