# A second commentary is signed with the segment, and served by relays and the CDN

**This describes commit cf260e37, which is in the history but was never released.** See [the work that did not land](unreleased-work.md).

The code of this entry is in commit cf260e37. [A later entry](commentaries-and-subtitles.md) supersedes what it says of flags, waits and exports.

**Decided.** The encoder appends each further audio track to the base, in a box. The origin takes it out again, saves it with the segment, and signs its size and digest in the manifest's extras.
A viewer who chooses it fetches it from a relay or the CDN as soon as the manifest comes. If it has not come when the segment is due, the main audio plays. The guide has the costs and limits.

**Why.** Only those who choose a track should download it, and the mesh's behaviour had to stay as it was, because it was being measured.

## The options

Only the chosen ones were built. The others were ruled out by reading the code.

| to reach a viewer | for | against |
| --- | --- | --- |
| in the base, as timed data is | No server is needed. | Every viewer carries every language: 58 kbit/s each, on a base of 400. |
| as another layer | The mesh carries it. | A layer is fetched only with all below it, so it would either be forced on everyone above it, or need the top picture first. |
| as a second mesh, or as optional pieces of this one | Its listeners carry it, at no cost to servers. | Listeners must find each other through the trackers, and a rare language has few. It changes neighbours, admission and the seeder. This is the right design for a large audience with no CDN. |
| **as an object from a relay or the CDN** | The core gains one field, which it never reads. Tickets, caching and failover are those of rewind. | Servers pay for every listener. |

| to reach the origin | |
| --- | --- |
| further parts of the ingest's request | Every function between the encoder and the ledger would carry a second list, and so would the encoder's copies on disk and its receipts. |
| **boxes at the end of the base** | None of those changes. The ledger only learns how many of a segment's last parts are not layers. |

A relay fetches every commentary from the origin whether or not anyone listens. On demand would spare the origin 58 kbit/s a relay, but HLS players ask up to 36 s after a segment is due, when only the archive has it, and that may be off.

The origin insists that a commentary has the main audio's start and number of packets. So a player can change track at any segment with no gap, and needs no second buffer.

## What was checked

`make test-commentary` feeds tones of 500, 1,500 and 3,000 Hz, and reads the pitch of what Chromium plays. A CDN that held the track back, and then one that changed a byte of it, each gave the main tone, with no stall and no skip.
Feeds with two tracks by SRT and by RTMP, from ffmpeg, each gave `watch` the commentary in 16 segments of 16. A segment of noise took 7.0 to 7.2 kB.
The records of `rtc-cup-final`, `rtc-tight` and `hostile` (150 viewers, seed 7) are the same to the byte as before.

## Making room

| the page, in bytes | Brotli | gzip |
| --- | --- | --- |
| before | 1,036,375 | 1,337,716 |
| with commentaries | 1,047,245 | 1,348,528 |
| without Go's tables of unsafe points and live arguments | 1,042,688 | 1,342,812 |
| and without the layouts of arguments | 1,038,416 | 1,338,426 |

WebAssembly has no signals, so it never reads the first table. The others only print arguments in a panic's trace. Compiling seven seldom-used packages without inlining then saved 1.3 kB with gzip, and nothing with Brotli.

Several audio tracks took `video/feed` from 2,618 lines to 2,681. It now has 2,565. Its meter lost the totals that only tests read, four types that repeated others went, and the choice of track is shared with passthrough.
Sixteen of the lines saved were two helpers, for sleeping and for sending on a channel, of which the project had six copies. Those are now in `network/node`.

## What failed

- The pictures wait 1.5 s for audio that has stopped. With three tracks that stop together they waited 4.5 s, which is more than the encoder's queue of 2 s can make up.
  Excusing the other tracks for half a second only put their waits off. A track that runs dry while it is excused is now not waited for until it returns.
- A commentary's URL at first lacked the track's number, so no server could parse it. Viewers heard the main audio and reported no fault, as designed. Only the tones showed it.
