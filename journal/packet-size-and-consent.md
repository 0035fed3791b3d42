# Packets begin short, and consent needs an answer

**Decided.** The native stack's packets begin within 1,200 bytes. Ordinary data, cut into two chunks, probes for the full size. A connection lasts only while
its far end returns a secret, which goes in a heartbeat every 4 to 6 s.

## The size

**Problem.** Packets were of up to 1,253 bytes over IPv4 from the start, where RFC 8831, 5, says to begin at 1,200. A path that dropped longer ones in silence
passed the handshake and every control message, and no video.

Blocks and slices are cut to fill packets of 1,156 bytes of data, and a stored manifest gives its blocks' lengths in those units. A packet of 1,200 bytes holds 1,108.

| option | cost on a wide path | |
| --- | --- | --- |
| Always 1,200 | 7.4% for a slice of one packet, 3.7% for two, 1.8% for four, 0.5% for fourteen | Measured, as the narrow path below. Slow uplinks send the shortest slices, so they would pay most. |
| Always 1,200, with blocks cut to fit | 0.3%, by arithmetic | Not built. It needs a second unit in manifests, and cuts a browser's packets short too. |
| Probe with a padded heartbeat (RFC 4820) | over 1,300 bytes for each direction that carries video, by arithmetic | Not built. That is over half as much again as a handshake. |
| **Probe with data** | **105 bytes, once** | A narrow path pays as in the first row, and loses 5 or 6 probes in 1,000 slices. At a round trip of 60 ms, each delays its slice by up to 76 ms. |

The figures are from `go test -v ./internal/network/sctp -run Costs`, on a simulated path, and count what the sender's IP packets take.

A chunk cannot be cut again once it has a number, so one long chunk that is lost would stop the association for good. A probe is therefore two chunks that each fit in a short packet.
For the same reason the size never falls: the chunks in flight could not follow it. A path that narrows in use ends its connection, and the next begins short.

With real processes, behind a filter that dropped packets of over 1,200 bytes, `watch` played 25 segments in 35 s. Chromium got 63 of 63, and the filter dropped 5 packets.

## Consent

**Problem.** Any genuine packet kept a connection alive. A far end could go on sending, from anywhere, while the video went to an address that no longer wanted it.

RFC 7675 renews consent by ICE checks. pion's agent knows neither the packets that the link takes nor the address of a far end that has moved, and its path through TURN is its own.
An SCTP heartbeat goes wherever the data goes, and its secret can be read only there, so it proves the same. It has the RFC's times. Chromium and Firefox both return it.

A busy connection used to send no heartbeats. Each end now sends a question and an answer of 85 bytes each about every 5 s, which is 0.27 kbit/s.

## The simulator

Its wire is unchanged, and still charges no less than the native stack takes on a wide path. It already charged each end 250 bytes every 5 s, busy or not.
It also charges 97 bytes of headers where the usual cipher takes 85, which pays for the probe within nine packets. It has no narrow paths.
