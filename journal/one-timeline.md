# One timeline

## The problem

Seven places closed a jump in a feed's clock: each ffmpeg, the pacer, `clocks` for muxed sound, `pair` for sound apart, the queue of timed data, the queue of subtitles, and passthrough. They agreed only by luck. With a programme at 1,000 s and one advert at 2 s, all 16 later subtitles and all 3 date ranges were lost, and a standby lost 3 s. With the programme at 40 s, nothing was.

## What it is

The pictures make a **line**: their own clock, with its jumps taken out and its gaps left in. So whatever is missing from the line was lost, which is what [the holes](holes-by-the-sources-clock.md) need. Each run with one shift is a stretch.

| the next picture | is |
| --- | --- |
| over half a second early, or at all early after a discontinuity | a jump |
| over 10 s late, beyond what its playlist lost and its sound has filled; in a playlist with no discontinuity, up to 300 s more, if it is finished or has come that late | a jump |
| late, but on the clock of an earlier stretch, which ran on or waited | a jump: the end of an advert |
| otherwise late | a gap |
| the first from a dated backup | where the dates put it, unless its timestamps follow on |

Any other track keeps its shift while it runs evenly. When it leaps, it takes the shift of the stretch that puts it nearest to where it was expected: by the order of a muxed stream, or by its own playlist. If there is none, only its own clock has jumped, and it goes on from where it was. DASH's times are moved by its offsets first, so its periods are no jumps.

MPEG-TS, FLV and RTSP have their timestamps rewritten. MP4 and WebM have a shift added as they leave a decoder, since each segment can begin one. Packed sound is wrapped in MPEG-TS, so that every tag counts.

## The options

| option | why not |
| --- | --- |
| `-correct_ts_overflow 0`, to stop ffmpeg's own mending | It cures one cause, and leaves six menders. Not tried. |
| A new decoder for each stretch | A clock can jump between key frames, and the pictures up to the next would be lost. |
| Match lists by discontinuity sequence number alone, as RFC 8216 has it | Packagers leave it out, restart it and number their backups apart. It only breaks ties. |
| Close the gaps too | Every consumer would need a second channel to learn of losses. |
| Move all of a ladder's followers to a backup together | One failing subtitle list would move the picture. Dates place a lone track instead. |

An input that only ffmpeg takes apart has no line, since its times cannot be seen before the decoder. The pacer still closes those jumps.

## What went wrong on the way

The seeded test in `video/trials` found five faults in the first version, three of them races.

- After a discontinuity, any later stretch within 3 s beat the track's own. 13 of 200 ladders lost sound, depending on how far the pictures had been read.
- Sound that ended 0.12 s short of its advert was judged before the pictures had reached the discontinuity, and took a return of 2 s for a gap.
- At a discontinuity that changed nothing, sound took the stretch after the next advert, since that had the same shift.
- A lost second looked like the end of an advert of one second that was long over.
- Muxed sound that leapt by just under 2 s counted as even, and the pictures then took it for sound that had run on without them.

## What it cannot know

An undated discontinuity to a new clock that happens to be up to 10 s ahead looks like a loss, and is listed as one. An independent test met that between two adverts, of which the second began at Apple's 10 s. So a clock that is under 11 s is taken for a new one. A stream with no tags that jumps by under half a second is not seen to jump.
