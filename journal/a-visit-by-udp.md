# A visit by UDP

**Decided.** A viewer visits a tracker by a data channel straight to its UDP port. The link and the signed list hold that port and the hash of a certificate, which the origin derives from its key.
The channel carries what the WebSocket did, and the WebSocket remains as the fallback. This extends [the door](the-door.md).

## The problem

A visit over TLS cost 4.7 kB, of which the certificate chain alone is 2. So 60 Mbps admitted about 1,100 a second, and a kick-off needs 3,333: 1,800 bytes each, with everything.

## Bytes and CPU

Real Chromium and Firefox, as the tracker's IP bytes over IPv4. IPv6 adds about 130 to the carrier.

| | WebSocket | by UDP | floor |
| --- | --- | --- | --- |
| to wait for a turn | 172 | 60 | 60: one STUN answer |
| the carrier, up to the Challenge | | 936: 60 + 92 + 130 + 476 + 178 | about 850, with a bare key for a certificate and no Challenge |
| a whole arrival in a rush, with one contact | 4,730 | 1,600 to 1,730 | about 1,350: that, and three messages in three packets |
| CPU, the whole origin's | 3.2 ms | 1.7 to 2.2 ms | about 0.8 ms of signatures and key exchange, at Go's speeds on this machine |
| round trips to the Introduction | 4 | 4 native, 5 in a browser | |

[The results](../docs/results.md#arrivals) have the rates. In a profile at 700 a second, pion's handshake took 0.75 ms of 1.77, the page's two Ed25519 signatures 0.19, the collector 0.13, and the tracker itself 0.05.

## The choices

- **Knock first.** The door had callers call first, since a refused TCP call proves its address. At 10,000 a second those refusals would take 14 Mbps of 48, and knocks take 4.8.
- **A quote, and then a reservation.** A knock may be forged, so it books nothing. Its answer has a stamp, which comes back in an ICE user name. To tell the turn in a second knock would have doubled the cost of waiting.
- **IP addresses in the link.** One STUN answer has no room for an address, a stamp and a wait, and we could not count on every browser to take a name in a candidate. A stale address costs 0.3 s, and then the WebSocket.
- **A certificate for each stream and each lone tracker.** The origin derives them all, so a link is whole before its trackers have started, and none can pass for another.
- **The tracker is DTLS's client**, which has the shorter flights and sends no cookie.

## What each change gained

| change | gain |
| --- | --- |
| INIT ACK, COOKIE ACK and the Challenge in one datagram | a round trip, and by count about 100 bytes |
| offering only ChaCha20 | 8 bytes in each of Firefox's records |
| keys from pion's key log, in place of its exported state | 0.13 ms of 1.34 in the profile of `BenchmarkVisit`, and a fifth of the allocations |
| a native viewer speaks with its INIT | a round trip, and 53 bytes |
| holding a place for a quote only until it is reserved | 300 callers at 50 kB/s were in within 14 s. When places only faded, the last waited 15.5 s. |
| a refused call may show that it is for the page | its caller sees a wait, and not a connection error |

## What failed

- **Answering a browser's checks every 8 s.** Both browsers kept the channel, but Chromium checks far more often while it has no answers. A viewer that shared nothing sent 22 kbit/s, against 14.
- **P-256 for the key exchange** saved about 0.1 ms, which was within the noise, and costs 32 bytes. Upload is the scarcer.
- **Not checking the visitor's DTLS signature**, which proves nothing here, would save 0.2 ms. pion always prefers its own cipher suite to one that skips it.
- **A line that counts Ethernet's 14 bytes.** These packets are short, so an origin that keeps to 6 Mbps of IP overfilled such a line, and cut its rate every 20 s. It admitted 321 a second of 333. Leave some slack in `upload_mbps`.
- **One turn for each tracker in a page.** Two players then took each other's.

## At 60 Mbps

Each attempt was three runs at each rate, on 32 cores. The first, at 18ab82d4, failed.

- Offered 3,333 a second, the origin admitted 3,180 to 3,380 for the first 5 to 15 s, at about 1,600 bytes each. But no more than 2,300 a second met their contacts.
  A profile showed that one goroutine heard every visitor, for 0.3 ms each. Six now do, and the door slows down if they back up.
- Those who met nobody stayed, until the crowd's one process ran out of descriptors. Offered 10,000, it fell back on WebSockets within 5 s, probably for that reason, and under 1,500 a second got in. The crowd is now several processes.

So did the second, of 30 s at 5610c812. Offered 3,333, it admitted 3,171, 1,030 and 1,736 a second. Offered 10,000, it admitted 344, 354 and 401.

- The port's one reader was 70% busy at 3,300 a second, and two fifths of that was sending answers. Whenever it fell behind, the kernel dropped packets of every kind: up to 4.7 million in a run.
- A viewer whose knock goes unanswered for 0.3 s tries a WebSocket, up to 80,000 a second in all. Each refusal closed its socket under the gate's lock, for which the reader waited twice at each knock. So it never caught up.

Now the reader only sorts. Other goroutines answer, with one queue for knocks and one for those who have shown a stamp. The gate's lock is not held to reset a call, nor taken to count a packet.

The third attempt, of 30 s at 7a49227d, varied the Go runtime. The reader was then about 30% busy, though one profile read 87%.

| runtime | admitted of 3,333 | of 10,000 |
| --- | --- | --- |
| as it is | 312 | 3,253 |
| the crowd's processes held to five threads, or three | 3,331 | 3,284 |
| that, and `GOGC=300` | 3,328 | 3,254 |

- The collapse was a new virtual machine's first run. Its cores waited 205 s for their host, against 11 s at most in the rest, and the crowd was starved too. Memory that had never been touched is the suspect, so the fourth attempt touched 48 GB beforehand.
- Twice, Chromium was told 3 s and waited 13. A second player in its page had taken its turn. A turn now belongs to the player that reserved it.
- Neither change to the runtime was kept. `GOGC=300` saved up to a tenth of the origin's CPU.

The fourth attempt was the whole test, and is in [the results](../docs/results.md#arrivals). No run collapsed, and one missed its target by 7 a second.

## When CPU is short

One run each, offered 1,000 a second on a line of 60 Mbps, with five viewers watching.

| the origin has | admitted a second | WebSockets tried a second | `watch`, three times |
| --- | --- | --- | --- |
| one core, for 30 s | 647 | 16 | All were in on time. |
| a core that a busy loop shares, for 40 s | 249, and 204 in the worst 5 s | 520 | Two were told 4 and 5 s, and had nothing in 40. |

So the door slows down, but in the second case it wastes about a quarter of what it could admit. It learns of a shortage only once visits have lagged by 1.25 s, and a viewer turns to a socket after 0.3 s.

## What is left

[A later entry](what-a-host-and-a-mesh-can-take.md) takes up the first two, and the shortage of CPU.

- At 6 Mbps, fcbde109 admitted 332 of 333 and 312 of 1,000, and now it is 306 and 281. Each arrival of the first ten seconds costs about 2,400 bytes, with or without the change to the reader. The extra contacts of a crowd's founders are the suspect.
- A lone arrival's first picture has not been timed on a slow path. Only the round trips have been counted.
- The crowd's browsers have no video. One real peer takes the calls that real viewers make to them, so their pictures say nothing of a mesh that grows at this rate.
- A page that the tracker serves still opens a WebSocket first. Its download costs two hundred times as much.
- The swarm's gateway takes only WebSockets. It has a few real guests, and no door.

The build that was measured last is f96ba6d5, in the history.
