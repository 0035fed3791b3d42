# One reader of ladders

**Decided.** `video/playlist` opens a ladder, chooses from it and follows its tracks, for both encoding and passthrough. A follower holds a *track*, which is known by what it is, and not an address.
Whatever goes wrong at one address, it looks at the track's others, and takes one only when it can say where its place is there. [The guide](../docs/operators/passthrough.md#reading-a-playlist) has the rules.

## The problem

The two modes shared the follower of one list, but each read the master playlist itself. Encoding took the highest `BANDWIDTH`, and found a new address only when a watchdog opened the feed again, 6 s later.
Passthrough asked the master again, but knew a rendition by its exact `BANDWIDTH`, and exited at any fault before its first segment. Neither had backups or variables, and both knew a segment by its name.

`streams_test.go` is a table of 131 simulated streams, each run in both modes under `testing/synctest`. Its segments hold words in place of pictures, so it needs no ffmpeg.
`chance_test.go` has two servers that number their lists apart, with sessions, outages, and up to half of all answers faulty. It wants nothing twice, the last segment, and a word for any loss.

| failures | d3d9c289, encoding | d3d9c289, passthrough | now |
| --- | --- | --- | --- |
| of the table's 131 streams, by what came out and not by the log | 72 | 63 | 0 |
| of 60 seeds of random faults | 60 | 55 | 0, and 0 of 900 |

The old code failed 83 streams, and 31 of them in only one mode. Both tests were written for the new rules, so some of those are changes of policy, such as the refusal of a key.
They drive encoding's source with no watchdog, so a stream that the old encoder mended after 6 s counts as a failure.

## Finding the place in another list

RFC 8216 says that two variants need not number their segments alike. A backup may also be a list that a packager left after a rehearsal.

| grounds | right when | used |
| --- | --- | --- |
| the bytes of a segment that has been had | the two are one packager's | first; costs up to five fetches |
| a film's times, or `EXT-X-PROGRAM-DATE-TIME` | the clocks agree to half a segment | if the list's end is within 30 s of where it should be by now |
| equal numbers | the packagers count alike | if its end is within two segments of that |
| the time since the follower's own list grew | the other is running, and no further behind | only once it has been seen to grow, and with a warning |

The other list's numbers are then shifted to follow on, so the rules for [old copies and restarts](keeping-the-place.md) did not have to change.

## What failed

The first version passed the table as it then was, and failed 4 of the 120 random runs. Each of these was wrong in it:

- **A proof that could not be fetched counted as a mismatch**, and the follower fell back on numbers. It now waits up to 5 s for the proof. After any change without proof it also drops segments whose bytes it has had.
- **A segment that came cut short had another digest**, so a cache's old copy looked like a restarted packager. A cut one now proves nothing.
- **Equal numbers were believed up to 30 s apart**, for the sake of a backup that lags. A backup that was started 12 s earlier or later looks the same, and is more usual. Bytes and dates still find one that lags.

Three more came from reading the code, and were then shown by new streams:

- A look at a server that had hung held up the backup that had replaced it, and cost five segments. While the follower's own list works, a look now has 750 ms, or twice what that list takes.
- A master that dropped its best variant for a while left the encoder on the lesser one for good.
- A segment that always had a `Retry-After` was waited for without end.

## What was set aside

- **Asking a steering server.** It balances an audience between CDNs, and an encoder is one client. Failing over covers a pathway that is down, but not one that exists only as a clone in the steering manifest.
- **`EXT-X-START`.** It is advice for a viewer. A broadcast that took it would lose the start of a film, or run an event hours behind. The log says that it is not followed.
- **Conditional requests.** nginx makes its `ETag` of the size and the second, and a sliding list often keeps its size. An unasked 304 is taken as "unchanged".
- **Copying the master's query to its segments.** Some CDNs would like that, but no player does it, and it would send a token wherever a playlist points.
- **Partial segments.** They would save up to a segment of delay, and every rule here would have to be written for them again.
- **A warning in place of `--decrypt`.** Nobody reads a log before the match is out. A preview needs no flag, since nothing leaves the machine.

## What it costs

- A server that hangs is noticed after 3 s. With segments of 1 s that is more than a broadcast has in hand, so it pauses, though it loses nothing.
- A list that is overdue has its master read every 1 to 5 s, which on some servers opens a session each time.
- In a real run with MPEG-TS, a lesser variant of another size stood in for 10 s. One picture was lost at each change. With MP4, none was.

## The rules in full

These are the rules of release 0.5. [The manual](../docs/operators/passthrough.md#reading-a-playlist) has what an operator needs of them.

### Where it starts

A finished playlist is played whole. A live one is joined three segments from its end, whatever its `EXT-X-START` says.

Unless `Last-Modified` shows that a live playlist has just been written, the encoder first waits for it to grow, so it never plays what a stopped packager has left. With `--live`, it does the same for a finished playlist. If the playlist is not there yet, the encoder logs the cause and waits.

### Which variant

Encoding takes the SDR variant with the highest `SCORE`, or else the highest `BANDWIDTH`. It takes HDR only if there is nothing else, and warns that the colours will be wrong. To choose another variant, give its own URL. Passthrough takes several.

Audio-only and I-frame variants are passed over. The audio is the rendition with `DEFAULT=YES`, or else the first with `AUTOSELECT=YES`, or else the first. Audio description comes last. `--sound-track` chooses another.

### Tags

| tag | what the encoder does |
| --- | --- |
| `EXT-X-DEFINE` | It replaces variables from `VALUE`, `IMPORT` and `QUERYPARAM`. A URL that needs an undefined one is refused. |
| `EXT-X-MAP`, `EXT-X-BYTERANGE` | The header can change at any segment. The server need not support ranges. A live list of ranges may keep `EXT-X-MEDIA-SEQUENCE` at 0 as it slides, as ffmpeg's does. |
| `EXT-X-GAP` | It takes the segment from a backup, or else leaves it out with a warning. |
| `EXT-X-PART`, `EXT-X-PRELOAD-HINT` | It reads only whole segments, so a low-latency playlist has the usual delay. |
| `EXT-X-SKIP` | It never asks for a delta update, but reads one that a cache gives it. |
| `EXT-X-DATERANGE` | It carries the range as timed data. |
| `EXT-X-CONTENT-STEERING` | It starts on `PATHWAY-ID`, and uses the other pathways as backups. It does not ask the steering server. |
| unknown tags and attributes | It ignores them. |

These are **not carried**, and each is logged as a warning:

- other camera angles and `EXT-X-SESSION-DATA`
- each `EXT-X-CUE-OUT`, `EXT-X-CUE-IN`, `EXT-X-CUE`, `EXT-X-SCTE35`, `EXT-OATCLS-SCTE35` and `EXT-X-SPLICEPOINT-SCTE35`
- date ranges in a playlist that has no `EXT-X-PROGRAM-DATE-TIME`, and any attribute that holds a `QUERYPARAM` variable
- DASH's event streams

### Backups and new URLs

A variant is a backup if it has the `STABLE-VARIANT-ID` of an earlier one, or the same picture and a `BANDWIDTH` within 3%. An audio rendition is a backup of the same one in another group.

The encoder tries the backups, and then reads the master playlist again, when:

- a playlist or a segment fails twice in a row, as when a token, cookie or session expires
- a playlist ends, or has not grown for one and a half target durations and half a second

It finds its place in the other playlist by the segments' bytes. If those differ, it goes by `EXT-X-PROGRAM-DATE-TIME`, so give your playlists dates if a second encoder makes the backup. Without dates it goes by sequence numbers, or else waits for the new playlist to grow and goes by the clock. That can repeat or lose a segment or two, and the log says so. It stays on a backup until that fails in turn.

If the best variant and its backups fail for 2 s, or the master playlist drops them, encoding takes the next best, and looks for the best again every 10 s.

### When something goes wrong

| problem | what the encoder does |
| --- | --- |
| A playlist cannot be fetched, or is empty, or is an error page with status 200. | It warns, and waits. Segments that have expired by then are counted in another warning. |
| A live segment cannot be fetched, or is empty, an error page, or wrongly encrypted. | It tries at least four times, until the segment is 2.5 target durations old (1.5 for a 404 or 410). A target duration counts as at least 1.5 s here. It then leaves the segment out with a warning, but only if it can fetch a later one. |
| The same, in a finished playlist. | It tries 60 times, or four for a 404 or 410. |
| A segment ends inside an MPEG-TS packet or an MP4 box. | It tries again likewise, and then plays what there is, with a warning. |
| A server sends nothing for a target duration and 1 s, or for 3 s if that is more. | It asks again, and waits twice as long, up to 20 s. |
| A server sends `Retry-After`. | It waits that long, up to 30 s. A 429 pauses every request to that host. Any other status pauses only that URL. |
| A cache serves an old copy of a playlist. | It ignores the copy, asks with `Cache-Control: no-cache`, and warns if that lasts. |
| A packager restarts. | It follows the new playlist, with a warning. It tells that from an old copy by `Last-Modified`, `EXT-X-PROGRAM-DATE-TIME` and the segments' bytes, and less surely without dates. |

A segment is known by its sequence number, so its name can hold a token that changes. The encoder follows redirects and keeps cookies. Like a player, it does not copy the master playlist's query to other URLs unless `EXT-X-DEFINE` says so.
