# Layered VP9

**Superseded** by [H.264 renditions](renditions.md). Release 0.1 used libvpx's spatial layers, which truly nest, at speed 9. Three decisions still
stand: pictures and sound come down one pipe from ffmpeg, a skip leaves no hole in the timeline, and a player on a pipe gets a cushion. (The pipe is [now Matroska](bugs/feed-1.md), and the cushion [shorter](bugs/watch-1.md).) Figures are
real, from libvpx 1.12 and ffmpeg 5.1 on a shared AMD EPYC.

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

**One pipe.** ffmpeg fails when an output has no stream, and a listener cannot know whether its feed has sound. So both come in one AVI stream, which
takes about 50 lines to read. Each picture is paired with its samples at once, so dropping frames cannot part sound from picture.

**No holes.** A hole needs a different remedy in each player: a seek in a browser, a tag in HLS. With none, a player just waits, and is no further
from live afterwards. A recording is shorter by what was skipped.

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
