# Two HLS players that give up too easily

**Decided.** A relay holds a reload by Chromium's own player until there is a new segment to list. Pages that use hls.js should set `errorPenaltyExpireMs`.
Chromium's fault stays open behind a cache (relay-105), and hls.js's with its default settings (relay-106).

Both made `make test-relay` fail in some runs ([relay-slack](relay-slack.md#two-faults-of-hls-players)). All runs here used real programs on loopback, with Chromium 156 and hls.js 1.7, on two cores of a busy machine.

## Chromium's own player stops at its start

A page is told only `DEMUXER_ERROR_COULD_NOT_PARSE`. The media log, read through the DevTools protocol, gives the cause: "Segment queue never had any data".
In each start that failed, the last request was a second one for the same playlist, well within a second of the first.

Chromium's source explains it. The player queues the last three segments, and counts the time before it plays as a pause. If it has fetched all three by then, it takes the pause to have been long.
It drops what it has and reloads the playlist, and gives up if no segment is new. Three segments of a second can arrive in a tenth of a second, so this is a race between the link and the decoder.
With `autoplay` it failed in 2 of 90 starts, in three tabs that were used again and again. Calling `play()` 250 ms after `canplay` loses the race on purpose.

The earlier entry said that the player passed over a segment. The same gap showed in these requests, but all three segments were buffered. The tab seems to have kept that one from its previous try.

| with `play()` 250 ms late | starts that failed |
| --- | --- |
| As it was | 7 of 8 |
| `EXT-X-START` and `HOLD-BACK` of 11 s, to lengthen its queue | 6 of 8. It still took three segments. |
| A connection that asks again for a playlist that it has had waits for the next | 0 of 8 |

The last was kept. It applies only to requests with a `Range` header, which that player always sends and hls.js does not. The wait ends when the next segment is a quarter of a second overdue, so it does not recur in a pause.

**Cost.** Such a start takes up to a segment longer. The player then has only one segment in hand and reloads every 2 s, so it stalls in its first seconds.
Of five late starts watched for 26 s, four stalled once or twice in the first 5 s, for up to a second each time. Two stalled once more later, for under 0.2 s.

**Not built, for caches.** A cache answers the reload from its own copy, and the relay never sees it. Playlists that are not cached for this player would need `Vary`, and a way to tell its viewers apart.
The guide's nginx also takes a wait of 0.7 s for a frozen relay. Segments of several seconds would make the race rare, and put every television further behind.

## hls.js stays on a lower variant

nginx passes an answer on as it comes, so it cannot try another relay once one has died in the middle of a segment. hls.js reports `fragLoadError`, and does not try again, since the request has no status.
It counts an error against the variant, and steps down. It clears that count only on loading the variant, and does not choose a variant that has one.
The test killed a relay at an arbitrary moment, and so met this only now and then.

| a proxy cuts one segment of the third variant in half | after 625 more pictures |
| --- | --- |
| Default settings | on the second variant, with one error against the third |
| `errorPenaltyExpireMs: 10000` | on the third |

Two changes to the master playlist were considered, and not built. By hls.js's source, it uses a backup stream only after every other variant has failed.
A near copy of each variant would absorb one error, but would show twice in every player's menu of qualities.
