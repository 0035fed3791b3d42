# Each stage of the feed knows its place

**Decided.** A reader goes by evidence of where it is in its source, and a stage that is replaced begins after the last moment that went out.

| stage | guessed | now goes by |
| --- | --- | --- |
| a playlist's follower | that six readings make a list true | its dates, its bytes, and whether a packager has had the time to make it |
| live DASH | whatever each ffmpeg made of the manifest | that same follower. The rules for segments that ffmpeg fetched twice are gone. |
| sound in MP4 or a list of its own | that its clock is the pictures' | the stretch of the pictures' clock that it has come to |
| a decoder of sound | that silence is the feed's | whether it leaves its input unread |
| an encoder that is replaced | nothing | the frames that are kept since the last segment |

## What cannot be known

Each of these pairs gives the encoder the same bytes at the same times, so no reader can be right about both.

| one source | another | what is believed |
| --- | --- | --- |
| A mirror that lags by under 30 s takes over. | The same film is begun again under the same names, and is first seen with a full list that has slid on. | The mirror. Nothing is left out that has not gone out once. |
| A mirror that lags is still at number 0. | The same film is begun again. | The restart. |
| A cache steps through an earlier match's lists, with no dates. | A packager begins again. | The restart. If the true list returns, it goes on from where it was left. |
| A cache gives an undated finished list for longer than that plays. | A packager has made it meanwhile. | The packager. |
| A cache gives a finished list that is dated before the live one. | An older film is put in place of a live list that never ended. | The cache, with a warning. |
| A packager ended its list before the encoder started. | The list is an on-demand video. | The video, unless the operator says `--live`. |
| One track has a gap, which its playlist does not list. | That track's clock jumps on. | The gap, up to five minutes, unless the sound of a live list or of shared segments is then ahead of the pictures. This last is a choice: the end of a film could tell, but too late. |

## What it costs

- A packager that restarts with a clock that is behind is followed only after 30 s.
- Sound in a list of its own is read no further ahead than its pictures. If only the pictures' clock jumps back, up to 2 s and a segment of sound can be lost before that is seen.
- The times in WebM segments are not read, so a jump of one clock there is believed.

## What was set aside

- Each track's jumps were to be added up from its playlist's lengths, and the difference applied. One lost segment at a splice, or a gap that the packager did not list, would have put the sound out for good.
- A film could be decoded again when its encoder hangs. That needs no memory, but keeps it off air for minutes.
