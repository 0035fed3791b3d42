# The origin's connections outlast its restart

**Decided.** The origin saves each child's DTLS keys. Its next process goes on with them, restarts SCTP inside, and recalls the child. [The manual](../docs/developers/transport.md#the-origins-restart) has the steps.

**Problem.** A child needed nine round trips to get back: three for a socket, one for the signals, and five for ICE, DTLS and SCTP. Nobody has new video meanwhile.
That was the largest single cause of the explorer's failures, and [no order of blocks](a-base-with-little-time.md) had made up for it.

## Options

Only the last was built. The others are by reckoning.

| way | round trips to video | why not |
| --- | --- | --- |
| Dial the origin's UDP port directly, with no tracker | about 6 | ICE, DTLS and SCTP are most of the nine. |
| Go on with the same SCTP association | 0.5 | Its numbers change with every packet, and a message that the crash cut short would block its channel for good. |
| Hold a second, idle connection, whose state can be saved exactly | 1.5 | It doubles the origin's handshakes, and a tab's connections to it. |
| Keep the sockets in a second process | 0.5 | That process can die too, and an upgrade must replace it. |
| **Keep DTLS, and restart SCTP** | 2.5 | |

A restart is part of SCTP (RFC 9260, 5.2.4), and what it needs does not change while a connection lives. Whether browsers would keep their data channels open was the doubt.
Chromium and Firefox both do, three times in a row (`TestABrowsersChannelsOutlastTheNativeProcess`). Safari was not tried.
The first message goes in the packet with the cookie, which saves a round trip.

## Measured

On real processes, ten native viewers were 100 ms from an origin that was away for 3 s. The time is from its first packet to a viewer's first packet of video, by a capture at the router.

| how it stopped | before, ms | after, ms |
| --- | --- | --- |
| killed | 962 to 1,716 | 264 to 273 |
| asked to stop | 859 to 969 | 293 |
| killed again | 970 to 1,314 | 252 to 257 |

In the simulator, `scripts/compare --only restart --from-seed 7001` has 206 runs. Those that fail went from 111 to 50, and the base that was missed from 2.39% to 1.56%.

| scenario | runs | fail before | after |
| --- | --- | --- | --- |
| `short-delay` | 22 | 21 | 0 |
| `three-seconds` | 23 | 23 | 0 |
| `most-of-the-delay` | 24 | 24 | 10 |
| `tight` | 18 | 3 | 0 |
| `long-outage`, `queue-outage`, `tight-long` | 41 | 39 | 39 |

The explorer used to excuse what nine round trips could not deliver. It now excuses only one and a half.

## What it costs, and what it does not do

- **A record's number may never be used twice,** and the last one used is lost with the process. The new process adds 65,536 for each second since the file was written, and a minute's worth more. A jump of 2⁴⁰ would have been simpler, but Firefox's library ends an AES-GCM connection at about 2³⁴ records, by its source.
- The keys are on disk, so a recording of those connections can be read by whoever has the folder. The video and the signing key are there too.
- The file is not synced, since no machine boots within the 15 s that a child waits. The simulator's crashes stand for a killed process in this, and for a power cut in all else.
- A child that came in the last second is not recalled, and nor is one whose member stays dead. They take the nine round trips.
- After 5 s of silence, Chromium sends nothing until its next ICE check is answered. That took 0.3 s in one run.
- Only the origin may restart a native node's association. For any other neighbour it is still a misuse.

## A wrong turn

At first a child answered a recall only while its core was dialling the origin. A killed process refuses a call at once, so the core was nearly always between two dials, and waited up to 100 ms for the next.
The transport now reports the connection unasked, and the core takes it if it had lost the origin.
