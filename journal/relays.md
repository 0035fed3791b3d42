# Relays

**The fall-back and the places are superseded by [relay-over-https](relay-over-https.md).**

**Decided.** To a viewer that cannot use WebRTC, a relay stands in for the origin and the trackers, so the core is unchanged and the real origin hears no more of that viewer.
A relay fetches the layers that the mesh or its own upload has room for. Its HLS is a function of what the origin signed, so that one cache can front many relays.

[relay-1](bugs/relay-1.md) has since changed when a viewer falls back, [relay-2](bugs/relay-2.md) the names of segments, and [relay-3](bugs/relay-3.md) what an overloaded relay does.

## The fall-back

These were weighed by reading the code, and only the last was built.

| option | against it |
| --- | --- |
| A WebSocket as one more kind of connection to the relay's own peer | A peer has at most 250 children, and a viewer with one parent asks a tracker every few seconds for more, at the origin's cost. |
| A second, simpler player that is pushed segments | The clock, the order of play and the skips would all be written twice, and must agree at each change-over. |
| A shim that gives the relay the origin's address | It leans on how a peer treats the origin: it takes its invitation, and gives it up when it is quiet. `internal/programs/relay` tests that. |

Trying WebRTC again through a tracker would cost the origin some kilobytes for each viewer each time, so the trial is with the relay's own peer. Relays are in the link, and not in a
tracker's answers, so that a viewer whom no tracker answers can still find one.

## How many layers a relay fetches

Real processes on loopback, one run each, on a machine with two to ten times as much work as cores. Thirty viewers, a ladder of 200, 300 and 500 kbps, and a relay of 10 Mbps. The figures are
segments with a base, of about 1,200 in the last 40 s. The last row is from `make test-relay`, with a relay of 60 Mbps.

| origin, and what each viewer shares | every layer (9b119e7) | as any viewer (e72b7d0) | kept (f8545e2) |
| --- | --- | --- | --- |
| 2 Mbps, nothing | 706 | 1,130 | 1,201 |
| 2 Mbps, 150 kbps | 816 | 1,148 | 1,166 |
| 4 Mbps, nothing | 1,179 | 1,201 | 1,196 |
| 4 Mbps, 150 kbps | 1,200 | 1,200 | 1,200 |
| segments with every layer, of 900 | 900 | 0 | 689 |

Fetching every layer was the first guess, for the televisions' sake. But the origin gives less of the base to the few children who want more, and the relay itself skipped. Choosing as any viewer does
mended that, and left 50 Mbps idle: with only the origin for a parent, its tide knew nothing of its own upload. Under all three rules, viewers skipped for some seconds just after the thirty
came, and often the relay did too. Its children on WebSockets would have skipped with it.

A mesh that was allowed the whole upload also kept the relay's port waiting for seconds, so each now leaves the other a tenth.

## Overload

Places were at first counted from the upload alone. `make bench-relay` at ab43908, on one core, showed what follows when the CPU runs out first:

| viewers | on a busy machine | with four times as much other work as cores |
| --- | --- | --- |
| 200 at 4 Mbps | 767 Mbps, and no skips | 285 Mbps, and no skips |
| 400 at 4 Mbps | 603 Mbps, in fewer layers, and no skips | 43% of segments skipped |
| 1,000 with only the base | 68% skipped | 41% skipped, and almost none played |

Viewers give up upper layers by themselves, but there is nothing under the base. So places and upload are now limited by the cores too, and of the same 1,000, 600 missed nothing and the rest were queued.
Closing the loop on the sockets' backlog would also catch a shared core or an overstated link. It was not built: children who stop reading on purpose could then shrink a relay.

## Strangers

An independent checker's attack found two faults. [security.md](../docs/developers/security.md#relays-and-tickets) has the set-up, and what is left.

| before | mend |
| --- | --- |
| Idle sockets from one address held every viewer to the base, and the television got 0 segments of 30. From 100, latecomers never got in. | Only a child whose blocks leave is counted in the plan, and an idle one makes way for the queue. |
| Downloads of HLS from 100 addresses cost the earlier viewers 19 or more segments each, in both runs. The port gave each child an equal share with each stranger, which was less than the base. | The port serves a child first, up to what the plan counts for it. None was then skipped. |

We first blamed the ration, which let any number of downloads begin together. Counting each in full as it began saved no segment, since playlists fill the port too. It also
left a television 6 to 10 segments of 30 under one address's flood, and not 20, so it was taken out.

## HLS

MPEG-TS, since it needs no header that a new encoder or a redirect would change. Times come from the segment's number: the encoder's own may jump, and relays that began at different
moments could not agree on a count of discontinuities. Playlists at first began with whatever a relay had. Behind nginx, ffmpeg then saw them go backwards, so a relay now waits for a whole one.
