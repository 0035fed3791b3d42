# Go owns the feed's bytes, and ffmpeg only decodes

**Decided.** The encoder speaks SRT, RTMP, RTSP, UDP and HTTP itself, and follows playlists itself. It gives the pictures to one ffmpeg and the sound to another,
and replaces either when its codec or header changes. Times are judged once, after decoding. Where a server cannot say whether it has a film or a live feed, the operator does.

**Why.** Everything that the encoder had been guessing is plain to whoever holds the bytes. This supersedes most of the entries from [feed-3](bugs/feed-3.md) to [feed-100](bugs/feed-100.md), which are marked.

## The problem

One ffmpeg had the socket, the playlist, the demuxer and both decoders. The encoder learnt what was going on from outside:

| to know | it used | which broke when |
| --- | --- | --- |
| whether a listener had a caller | a line of ffmpeg's verbose log, or whether the port could be bound | |
| that a track was late, empty or in a new codec | six patterns in the log | ffmpeg 7.1 reworded them. A late picture then stayed off air for good. |
| that a segment had been missed | a warning in the log | it also warned of segments that it had only failed to prefetch ([feed-86](bugs/feed-86.md)) |
| what had already been broadcast | a checksum of every picture | a live still looks like a repeat ([feed-28](bugs/feed-28.md)) |
| how to keep a secret out of `ps` | a playlist of one entry, on ffmpeg's standard input | ffmpeg 9.0 dropped the `hls` protocol, and the passphrase went on the command line |

Six bugs were open, and most of their entries said that the mend needed the bytes.

One more fault had another cause. From 7.1, ffmpeg takes raw pictures that name no colours for BT.601, and converts them to what the output names. Green's luma went from 133 to 155.
Naming the colours before `scale` made the worst error 0, with 5.1 and with 9.0. No test had seen it, since only 5.1 had ever been run. `make test-new-ffmpeg` is the mend for that.

## What each part gains

| change | what it ends |
| --- | --- |
| A decoder for each track | Late, empty or lagging sound ([feed-16](bugs/feed-16.md), [21](bugs/feed-21.md), [23](bugs/feed-23.md), [26](bugs/feed-26.md), [27](bugs/feed-27.md)), and the second ffmpeg that looked ahead for slides ([feed-17](bugs/feed-17.md)). What waits is now coded video, and not up to 2 GB of raw pictures. No sender is hung up on to try other options. |
| A new decoder for a new codec or header | [feed-18](bugs/feed-18.md) and [feed-85](bugs/feed-85.md), from any source, and without going off air. |
| A playlist's place is a segment's number, and a film's is a byte | The record of checksums, and [feed-81](bugs/feed-81.md) to [86](bugs/feed-86.md). A film no longer has to be decoded again up to where it broke off. |
| Listening in Go | Secrets in ffmpeg, and silent callers who hold the port ([feed-3](bugs/feed-3.md)). RTMP can check a key, and the log can say why a caller was refused. |
| `--live` and `--film` | [feed-28](bugs/feed-28.md), which had shown that no guess can serve both. |
| Reading pipes in Go | [feed-100](bugs/feed-100.md). The standard input now simply works. |

## Options

**Where to judge times.** The first design gave each coded packet a corrected time, so that decoders saw only clean ones. That needs every format parsed down to its timestamps, and a separate
playlist of sound merged among the pictures. Its sources and demuxers came to 2,097 lines before there was any decoder, and files that only ffmpeg can open would still have needed the same rules after decoding.
It was never run. It is in the commit "Keep the demuxer that put times right before decoding". Judging times only after decoding let MP4 segments and bare sound go to ffmpeg whole.

**MPEG-TS.** Neither library was timed; both were ruled out by reading. mediacommon's reader takes only the first table of tracks, and waits for a packet of each AAC track, so it would bring back feed-16 and feed-18.
astits, beneath it, copies all of a picture's packets again as each arrives, and drops a whole picture for one lost packet. So packets are sorted by their number and passed on as they are, and astits reads only the tables.

**RTMP.** gortmplib does the handshake, the commands and the chunks. Its reader of tracks waits 2 s, refuses a track that begins later, and ends the call at Sorenson H.263, which is what ffmpeg sends unless told otherwise.
So the encoder reads the raw messages. The old codecs go to ffmpeg as FLV. The enhanced ones go as Matroska, so that HEVC and AV1 work with ffmpeg 5.1 too.

**Playlists.** gohlslib's client, and its parser, keep only one `EXT-X-MAP`, which is feed-85 again. `video/playlist` uses its attribute parser only.

**RTSP** could have stayed with ffmpeg, for about 100 lines less. But a camera's password is the commonest secret of all.

**Listing a file's sound tracks.** ffprobe may not be beside the ffmpeg that was named, and the log is not to be read. So ffmpeg is asked for a Matroska file of no length, whose header has each track's language, name and default flag.

## What it costs

Real runs, old and new alternately, three each, on four cores of a busy machine, with ffmpeg 5.1. The feed was 720p50 at 6 Mbps, and went into one layer with the `ultrafast` preset.
Start-up is until "the feed is up", from the start of the sender or, for the last two, of the encoder. CPU and memory are of all the encoder's processes, 8 s later. Memory is the sum of their resident sizes, so counts shared libraries again for each.

| source | start-up, s | CPU, s | of which the Go process | memory, MB |
| --- | --- | --- | --- | --- |
| SRT, 4beecc4 | 0.88, 0.88, 0.88 | 5.8, 6.2, 6.2 | 1.1, 1.3, 1.3 | 358 |
| SRT, now | 0.86, 0.86, 0.89 | 6.4, 6.7, 6.4 | 1.8, 1.9, 1.8 | 416 |
| RTMP, 4beecc4 | 0.92, 0.92, 0.97 | 5.7, 6.1, 6.6 | 1.3, 1.4, 1.5 | 344 |
| RTMP, now | 0.77, 0.81, 0.79 | 5.5, 6.8, 6.4 | 1.2, 1.7, 1.4 | 401 |
| HLS, 4beecc4 | 0.86, 0.74, 0.73 | 5.9, 6.0, 5.9 | 1.4, 1.4, 1.4 | 359 |
| HLS, now | 0.45, 0.40, 0.46 | 5.8, 5.7, 6.2 | 1.2, 1.1, 1.2 | 525 |
| a looped MP4, 4beecc4 | 0.63, 0.56, 0.67 | 7.7, 7.1, 7.6 | 2.9, 2.8, 3.0 | 421 |
| a looped MP4, now | 0.65, 0.50, 0.61 | 6.3, 5.6, 6.1 | 1.2, 1.0, 1.1 | 514 |

SRT costs about a twentieth of a core more. The picture is the same: three clips were worth 350, 1,140 and 2,497 kbps of plain x264 before, and are worth 350, 1,140 and 2,494 now, or 350, 1,142 and 2,499 with ffmpeg 9.0.
A film on the web that needs seeking is fetched by both decoders.

| lines, without tests | 4beecc4 | now |
| --- | --- | --- |
| `video/feed`, with the packages under it | 2,570 | 2,569 |
| the same without comments, blank lines and imports | 1,973 | 1,968 |
| `video/ffmpeg` | 344 | 141 |
| `video/playlist`, which passthrough shares | 0 | 447 |

The estimate had been 900 lines fewer. The guessing did go, but speaking five protocols, and taking ffmpeg's options for them, costs nearly as much. With the playlists counted there are 243 lines more.

## What failed

- SRT first came up in 1.16 to 1.20 s, against 0.88. The sound's decoder was studying its one track for half a second, as the pictures' does. It now studies nothing.
- Captions come from ffmpeg on a track of their own, which 7.1 and later write up to 18 frames out of step. A picture now waits for its own packet of them. That track's times cannot go back, and once ran ahead for good
  after a jump, so they now stand still for a jump, and the encoder keeps the same clock for the pictures.
- G.711 from a camera was silent, since ffmpeg takes its rate from Matroska's own field, and not from the Windows header that also has it.
- A sound decoder that could not be started was started again at once, for ever, once the feed had been stopped. Only a feed with no picture showed it.
- With 32 tests at once on two cores, a preview lost the first seven frames of a sound track that began late, in one run. The pictures had probably got ahead of its decoder's start, so they now wait from when the track is listed.
- A playlist that stalled lost the seven pictures inside its decoder, which was killed. ffmpeg used to fetch them again, but a follower never returns a segment twice. So only the call is now ended, and the decoders finish.
  Other live feeds are still cut short at a stall, since they resume somewhere else, and what is in hand is stale.
- Live DASH lost most of its sound, and repeated pictures. ffmpeg's reader fetches some segments many times, which the checksums had hidden, and each repeat was taken for a jump of the clock. It now has one decoder, and times that go back are dropped.
  In 30 s runs with segments of 1, 2 and 4 s and both ffmpegs, that lost no more sound than 4beecc4 did. One decoder alone did not help.
  Having the loopback server wait up to 10 s for a segment that is not yet there mended manifests with no `SegmentTimeline` (26 and 28 s played, against 9 and 18 at 4beecc4), but cost 10 s with `$Time$` in the names, so it was left out.
- The first check of a stream key compared only what followed its last slash, and keys in base64 have slashes.

## Limits

- A file that is opened with `-ss`, and any format but MPEG-TS, RTMP and HLS, is taken apart by ffmpeg, so a change of codec in it is not followed.
- Live DASH that is opened again is joined wherever ffmpeg joins it, so may repeat. To keep the last time across openings would leave a packager whose clock had begun again off air for good.
- If only the sound's clock jumps, the sound is lost until the two agree again. The log and the dashboard say that there is none.
- The tests' senders are ffmpeg and gortmplib, and their camera is gortsplib's server. OBS itself, real cameras, capture cards and multicast have not been tried.

## The rules in full

These are the rules of release 0.5. [The manual](../docs/operators/video.md) has what an operator needs of them.

### Live or on demand

After an interruption, a live feed resumes from the present, but an on-demand video must resume where it stopped. An HLS playlist says which kind it is. For anything else on the web, the encoder decides from the server's response:

| the response | the encoder treats it as |
| --- | --- |
| has no length | live |
| supports range requests, or has a length and either a date or an `ETag` | on demand |
| has a length and nothing more | unknown: it stops, and asks for `--live` or `--film` |

### When something goes wrong

| problem | what the encoder does |
| --- | --- |
| A live feed drops, or sends no frame for 4 s. | It logs an error and waits for the feed. After a stall, it drops about a second of stale video. Viewers see that the broadcast is off air, and resume by themselves. |
| A source sends no first frame for 30 s, or a live playlist has run dry for two segments and 4 s. | It disconnects, and then connects or listens again. It plays an HLS playlist to the last frame, and continues from the next segment. If a live playlist is by then over 10 s and six segments ahead, it skips to the present with a warning, unless the playlist comes in bursts, as from a cache. |
| A sender connects, but sends nothing for 6 s. | It disconnects that sender. The real sender never has to wait. |
| The codec, header or track changes. | It starts another decoder, and stays on air. This works in MPEG-TS, RTMP, FLV, HLS and live DASH. |
| The audio starts late, stops or cannot be decoded. | It continues with the video, and warns after 4 s of silence. The audio is heard as soon as it arrives. |
| The timestamps jump back, or forward by over 10 s (0.8 s in a playlist). | It continues without a gap. A silent still image that lasts longer than that is therefore cut short. |
| Only the audio's timestamps jump, or only the video's, by over 2 s. | In MPEG-TS, RTMP, FLV and playlists, it waits a second for the other's to follow, and then puts the two back in sync. In MP4 segments or a separate audio playlist, it believes a forward jump that could be a gap, of up to five minutes. |
| A few frames or audio packets have wrong timestamps. | It drops only those. |
| A playlist or one of its segments cannot be fetched. | It tries again, and tries any backup. It logs each segment that it leaves out. |
| The download of an on-demand video is interrupted. | It resumes from the same byte when the server is back. A holding page counts as an outage. |
| The input cannot be used. | It logs the cause. It exits for a file, or for a device or pipe that has not yet worked. On the network it keeps waiting, so that a stranger's packet cannot end a broadcast. |
| The audio decoder of a live feed is killed, or hangs for 4 s. | It starts another. The video continues meanwhile. |
| The video decoder of a live feed hangs. | It opens the feed again. For MPEG-TS or FLV on standard input, it starts another decoder after 10 s. |
| A decoder of a file or on-demand video is killed, or gives nothing for 30 s. | It logs an error, decodes the video again from the start, and resumes at the same frame. That can take minutes late in a long video. |
| Another encoder begins the match with other layers. | With no `--layers-kbps`, it opens its feed again, and makes those. Otherwise it exits. |
| An encoding ffmpeg is killed, or hangs for 10 s. | It logs an error, and restarts its ffmpeg processes. A file or on-demand video resumes after the last segment that went out. |
| The encoder is busy over 90% of the time. | It changes to a quicker preset. If it cannot, it warns every ten segments. |
| The encoder falls 2 s behind live. | It drops a second of video, and logs an error each time. A file or on-demand video waits instead. |
| The origin is down or cannot keep up. | It keeps each segment for as long as viewers could still play it, and tells the origin how many it dropped. |
