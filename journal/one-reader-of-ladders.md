# One reader of ladders

**Decided.** `video/playlist` opens a ladder, chooses from it and follows its tracks, for both encoding and passthrough. A follower holds a *track*, which is known by what it is, and not an address.
Whatever goes wrong at one address, it looks at the track's others, and takes one only when it can say where its place is there. [The guide](../docs/operators/playlists.md) has the rules.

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
