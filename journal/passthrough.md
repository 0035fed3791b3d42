# Passthrough: cut at key frames, and match by timestamps

**Decided.** `layermesh encode --passthrough` demuxes each of a ladder's playlists in Go, cuts the pictures at key frames into the broadcast's segments, and matches
renditions and sound by their timestamps. It moves pictures onto the broadcast's even timeline, by a frame at most, and never changes their bytes.

## The problem

A broadcaster who already has a ladder had to give its top rendition to our encoder, which takes two cores or more and a generation of quality. But ladders differ from layers in most
things that are not the pictures. Their segments last 2 to 6 s and ours 1 or 2. Their sound is in every rendition, or in a playlist whose segments end at other times. At 29.97 frames a second their key frames are not evenly spaced.

## Options

The losers were rejected by reasoning, and not built.

| question | options | why |
| --- | --- | --- |
| What is a segment? | One of theirs; **the pictures from one key frame to another** | Six-second segments would need a delay of 24 s, though they usually have a key frame every 2 s. |
| How are playlists matched? | By sequence number; **by timestamp** | RFC 8216 promises only timestamps. ffmpeg's own sound playlist had a third segment while its pictures' had two. |
| Who demuxes? | `ffmpeg -c copy`; **go-astits and mediacommon** | ffmpeg would own the playlist again, and hide its discontinuities. |
| Key frames 2 s apart in a broadcast of 1 s? | Split each group in two; **refuse, and name the `segment_ms`** | The second half could not be played without the first, so one skip would cost two, and no viewer could change quality there. |
| Whose times? | The source's; **the broadcast's grid** | A relay's HLS times each segment by its number and length, so every segment must last the same. |
| Sound at 44.1 kHz? | Refuse; **widen the layers' format** | It is what ffmpeg keeps from many files, and cannot be converted without encoding. |

## What needed care

- **29.97.** A key frame every 60 pictures gives 2.002 s for ever. `-force_key_frames expr:gte(t,n_forced*2)` gives the same sixteen times, and then 1.969 s. The first segments cannot tell them apart.
  So the length begins as measured, and goes to the nominal at the first short group, which costs televisions one discontinuity. From then on the sound is up to a frame early.
- **Edit lists.** ffmpeg's CMAF delays reordered pictures by two frames, and takes that back in an edit list, which mediacommon does not read. They are read with go-mp4.
- **A wrong guess.** Sound was at first put back in step only when it was over 50 ms out. After video had been left out, the queue's first packet was always just within that,
  so the sound stayed 36 ms late. It is now matched afresh at every jump, to half a packet.
- **A library's reader.** mediacommon's reader of transport streams looks for a packet of each declared track before it gives anything, so a segment whose sound had dropped out would lose its pictures too. go-astits is used directly.
- **A wrong suggestion.** Any key frame is some length from the first, so a ladder with key frames at 0, 2, 3.4 and 5.4 s was told to use segments of 5.4 s. A length other than the first must now be seen twice.

The tests flash the picture and click each second, and measure the two in what `watch` records and what a relay serves. They are within 5 ms in eight kinds of ladder.
At 29.97 the flash itself is up to a frame off the second, so those two are held to one frame and to two.

## Measured

CPU seconds, user and system, with `--preview`, for 120 s of a ladder of 360p, 720p and 1080p at 25 frames a second, 8.3 Mbps in all, in segments of 6 s. The programs took turns, on three cores of a busy AMD EPYC.

| | three runs | share of a core |
| --- | --- | --- |
| Passthrough, MPEG-TS | 2.04, 2.17, 2.17 | 1.8% |
| `ffmpeg -c copy` 5.1, MPEG-TS | 0.31, 0.38, 0.35 | 0.3% |
| Passthrough, CMAF | 1.11, 1.14, 1.16 | 1.0% |
| `ffmpeg -c copy` 5.1, CMAF | 0.26, 0.23, 0.29 | 0.2% |
| 4beecc4, encoding 20 s of the same to the same rates | 39.4, 39.7, 41.8 | 199% |

That is four to six times ffmpeg's copy, and a hundredth of encoding. It includes parsing each layer again for the preview's files. At 2% of a core it was not worth tuning.

## Not done

HE-AAC is refused, for want of an encoder to test it with. No packager but ffmpeg's was tried.

## What it does at each fault

These are the rules of release 0.5. [The manual](../docs/operators/passthrough.md#passthrough) has what an operator needs of them.

| problem | what the encoder does |
| --- | --- |
| The timestamps jump, for example at an advertisement. | It continues without a gap. If that cuts a segment short, it holds the last frame in silence until the segment ends. |
| A segment does not begin with a keyframe. | It drops video until the next keyframe, and logs an error. It exits after five such segments in a row. |
| An upper rendition is missing, or over 2 s late. | It substitutes the rendition below, and logs an error. |
| The audio is missing, or changes format. | It substitutes silence, and logs an error. |
| The audio drifts from the video by more than 50 ms and more than one frame. | It puts the audio back in sync. |
| The base stops, or a live playlist ends. | It waits, and viewers see that the broadcast is off air. It resumes by itself, dropping the oldest video if much has piled up, unless the playlist comes in bursts. |
| A rendition's playlist or segments fail. | It tries any backup, and reads the master playlist again. |
