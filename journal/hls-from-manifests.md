# HLS follows from the manifests

**Decided.** The origin signs each segment's place in its *run*, the segments that have followed on since the last break. A relay makes its playlists from that and the
origin's time, and from nothing else. A segment's address has one content, and is served with no redirection. This supersedes the HLS part of [relays](relays.md), and
[K48](bugs/K48.md), [relay-5](bugs/relay-5.md), [relay-2](bugs/relay-2.md) and [relay-36](bugs/relay-36.md).

## The problem

Each relay made up a timeline from the segments that it happened to play. That one cause showed in many ways:

- Relays that had all missed a change of frame rate marked it in different places (K48). No count of discontinuities could be given, since a relay that began later could not know it.
- A relay listed nothing until it had 12 s, so a lone relay that restarted for 0.7 s answered 503 until hls.js gave up.
- The skips of an outage came in a burst, and were paced into the playlist by a rule of turns. Chromium's own player needed a playlist of its own, chosen by its headers.
- A script that checks six of Apple's rules found all six broken: every segment was a redirection, continuity counters restarted, the first playlist had one segment,
  and there was no date, no discontinuity sequence and no gzip. Captions were not declared.

## What to sign

These were compared by reasoning. Only the last was built.

| signed | a relay that missed some manifests | an outage of the origin |
| --- | --- | --- |
| A count of breaks, with each segment's own due time as its date | Cannot place a break among them, or date them. After a restart it can list only what it has seen. | The empty places are listed, as blanks or gaps, all at once. |
| That, and the number of the last break | Lists the same segments, but leaves out some dates. | The same. The empty places' manifests are overdue when signed, so a relay may never get them. |
| **The run: its count, its first due time, whether its segments are a thousandth long, and how many numbers so far have no video** | Lists the same bytes as the others, from any one manifest. | Is only a discontinuity. |

The last costs 14 bytes in every manifest, which is 0.03% of a base of 400 kbit/s. The count of numbers without video is what removed the most code: media sequence numbers leave
them out, so there is no burst to pace, no `EXT-X-GAP`, and no special playlist for Chromium.

Timestamps are that sequence number times the length. The encoder's own were rejected because they may jump with no break, and due times because they wander by 2 ms a segment,
which would overlap the sound. Dates are the run's first due time plus lengths, so they agree with `EXTINF` exactly, and drift from the wall clock as the encoder's clock does.

A segment is listed a quarter of a second after it is surely due. Every relay has packaged it by then, so the wait of up to 3 s for an early request is gone.

## Continuity counters

A segment's counters must run on from the last one's, in any variant, at a relay that never saw that one. So the pictures and the sound each take a multiple of 16 packets,
and the tables' counters are the sequence number. The last bytes of one packet are spread over up to 15 more. That is 15 packets a segment on average for the two tracks, or 22 kbit/s.
Packets with no payload do not count, so they cannot be the padding.

## When a relay lacks a segment

Four things are wanted: the same playlist everywhere, one content for an address, no redirection, and a television that plays on. A relay that lacks a rendition cannot give all four.

| answer | gives up |
| --- | --- |
| List the rendition that it has | The same playlist: a listed address would change between two reloads through a cache. |
| 404 | Playing on. Chromium's own player stops at any segment that fails, and in a poor mesh a relay may have only the base for minutes. |
| Other bytes, marked `no-store` | One content. Many CDNs keep `.ts` files whatever the header says. |
| **A redirection to the stand-in's own address** | Apple's rule 8.18, for that segment alone. |

The cure is for a relay not to lack segments, by fetching them from the origin. `network/objects` already has the addresses for that.

An address names the run as well as the number, so an origin that used a number twice would almost always give it another. A digest of the bytes would be surer,
but a relay cannot list by content what it has missed. With tickets, codes are made from a key for each 32 numbers, which can be handed to a viewer without the secret.

## A plain proxy

At first any proxy was refused when another relay might do better, and nginx was sent back by `X-Accel-Redirect`. Every other proxy passed the 503 on, so hls.js gave up in an outage that it outlasts at a relay's own URL.
A relay cannot tell a proxy with nowhere else to go from a cache whose other relay is well: neither asks again. So it now refuses only a cache that says `Layermesh-Last-Resort: 0`.
Any other proxy gets a player's answer after 1.2 s, by when a cache that follows the guide has timed out and moved on. The redirect, its query and the relay's path prefix are gone.

## Chromium's own player

By its source, it keeps the last three of the segments that are new at a reload, and stops at a hole of over 2 s unless the count of discontinuities has changed.
Two causes of such holes are gone: an outage changes that count, and nginx now waits 0.7 s for a frozen relay where it had to wait 4 s.
A stall of the player's own connection, or of a relay that it asks directly, still stops it, as it would at any server with segments of a second. No count can differ only when segments were passed over,
since a playlist does not know which was fetched last. A count that changes at every reload was tried before, and costs gaps for everyone ([relay-36](bugs/relay-36.md)).
Joining segments in pairs would only move the limit, and a pair cannot straddle a break.

## Measured

All six of the script's rules are now kept. With real programs on loopback, Chromium 156 and hls.js 1.7:

| | hls.js | Chromium's own player |
| --- | --- | --- |
| A lone relay is killed, and started 0.7 s later, three times | plays on, with no stall | not tried |
| Behind nginx, each of two relays is frozen in turn | no fault | plays on |
| Then the origin is killed for 15 s | stalls, and plays on | plays on. It stopped in a run in which the origin did not yet sign runs |
| A lone relay is frozen for 7 s | stalls, and plays on | **stops** |

Serving costs about what it did. A relay with one core, TLS and packets of 1,500 bytes gave 200 clients 510 Mbps, by turns with 4beecc4's, on a busy AMD EPYC:

| | Mbps for each core, three runs of 10 s |
| --- | --- |
| 4beecc4 | 1,626, 1,512, 1,434 |
| this | 1,539, 1,714, 1,655 |

The ranges overlap, although each segment takes one request where it took two. A variant's playlist is 1,151 bytes, or 232 gzipped.

## Each tag

These are the rules of release 0.5. [The manual](../docs/operators/relays.md#televisions) has what an operator needs of them.

| in a playlist | meaning |
| --- | --- |
| The segments | The last 12 s, and at least six segments. Each is listed a quarter of a second after it is due in the mesh. Those of a group are listed as one, when the last is due, so that each begins with a key frame. |
| `EXT-X-MEDIA-SEQUENCE` | A count of what has been listed. Numbers that are empty or were skipped after an outage are not listed. |
| `EXT-X-ENDLIST` | The end of a match. The next match has new playlists at the same URLs. Until then, the master playlist returns `503`. |
| `EXT-X-DATERANGE` | The feed's timed data. |
| `EXT-X-DISCONTINUITY`, and its sequence | A pause, an outage, a change of encoder, a group that was cut short, or a change between frame rates such as 60 and 59.94. |
| `EXT-X-PROGRAM-DATE-TIME` | The due time of the first segment after the last discontinuity, plus the durations since. |
| `EXT-X-MEDIA` | The broadcast's commentaries and subtitles, as they are when the player starts. |
| Captions | CC1 and CC3 are always declared, even if the feed has none. |

Playlists are gzipped for clients that accept it. A page on any site may read them and the segments, with any request headers. Timestamps and continuity counters continue from one segment to the next, even across variants. The master playlist takes `AVERAGE-BANDWIDTH` from the ladder. `BANDWIDTH` is 1.35 times that, or the highest rate that the relay has seen if that is more. It omits the size and frame rate of any rendition that the relay has never received. If the ladder changes in a match, every variant goes on at its URL. One whose rendition has gone carries the rendition below it, and is not offered to new players.

A relay that missed the last segments before a pause or a match's end fetches their base from the archive. If it is not listed, or there is no rewind, it cannot. It then sends a cache to another relay, and after 12 s it ends the match with blanks in their place.
