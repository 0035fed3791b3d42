# Carrying the mesh over WebRTC

**Decided.** A node's address is the hash of its own Ed25519 key. Signals carry fields, not SDP. SCTP has a least window of 18 kB. Each reader runs
the core under a mutex, with no queue. [docs/developers/transport.md](../docs/developers/transport.md) has the specification.

| question | chosen | rejected |
| --- | --- | --- |
| Addresses | A key's hash, with one 106-byte proof. The origin's is the same message under the broadcaster's key, so a swarm can stand in for its viewers | The DTLS fingerprint, our first idea. A browser cannot sign with that key, so anyone could take its place at a tracker, and the origin would need a second mechanism. Not built |
| Signals | Fields: 103 bytes. The unplanned gain is that no stranger's text reaches an SDP parser | pion's SDP, of 699 bytes with one candidate, on the origin's uplink |
| The event loop | A mutex. A flood fills its own SCTP window | A goroutine with a bounded inbox, as planned. News of a closed connection could wait there while the core redialled, and its delay would read as a full downlink. Not built |

## Where real dialling is harder than the model's

All three were found by reading the core against the transport, not by measuring.

- A full node names its neighbours and hangs up, and in the model the newcomer just dials them. Here it needs that node as its
  relay. So connections linger for 5 s after a goodbye, for signals only.
- The model's handshake takes 3 round trips. Ours takes 5.3 after the signals, which add one or more. A viewer that has lost the
  origin was giving up on a dial after 800 ms, so on a long path it would never have got back. Now hanging up leaves the
  handshake running, and the next dial adopts it.
- pion's shared UDP port gives a remote address to whichever connection last began writing to it. An offer that named a viewer's
  parent as a candidate would have cut the viewer off from that parent. Our own, in `internal/network/rtc/mux.go`, hands an address over
  only for an authentic check, and is also where probes of silent hosts are capped.

## SCTP's settings

These were pion's. [Our own SCTP](native-stack.md) has kept the least window.

One link in the mesh is nearly idle, and then carries a block. `BenchmarkBlock` does that with 16,800 bytes over a 60 ms round
trip, so 30 ms is perfect. Each row changes `newAPI` in `internal/network/rtc/stack.go`.

    go test ./internal/network/rtc -run '^$' -bench Block/loss=2 -benchtime 1000x

| at 2% loss each way | median | 90th percentile | 99th |
| --- | --- | --- | --- |
| **least window 18 kB, least timeout 300 ms** (kept) | 34 ms | 225 ms | 397 ms |
| pion's own window | 94 | 251 | 480 |
| pion's own timeouts | 34 | 224 | 426 |
| least window 40 kB | 33 | 225 | 396 |
| kept, with an 18 kB window for fast retransmission | 34 | 226 | 396 |

With no loss, the median was 32 ms with or without the two settings. The guess was that the one-second timeout would matter most.
It hardly does; the window does, since after one loss every later block takes two round trips. A floor under the window makes
one link less polite than TCP, which is tolerable only because the core paces the sum of its links by their delay.

**A miss.** The plain wire resends after one round trip, which would put the 90th percentile near 90 ms. It is 225, and no setting moved it; it looks
like a 200 ms delayed acknowledgement, but that was not confirmed.
[The lab's WebRTC wire](webrtc-link-model.md) has since taken the measured figures.

| cost, with IP and UDP headers | measured | the plain wire |
| --- | --- | --- |
| bytes sent for each byte of a block | 1.09 | 1.04 |
| bytes returned for each, with the next request | 0.04 | the request only |
| a handshake, each way (`-bench Handshake`) | 2,100 bytes | 2,000 |
| its round trips, with the relay close by | 5.3; 6.4 with DTLS's cookie exchange and ICE's waits | 3 |

## Twenty real viewers

    taskset -c 0,1 go test -v ./internal/lab/e2e
    go test -v ./internal/lab/e2e -run Twenty -full

At 560d88e, with the origin held to three copies, the seven viewers that took most from it were killed, and then it was killed
for 2 s. The 13 survivors played all five layers of each of their 28 segments, byte for byte: at 0.8 Mbps on two cores, and at
4 Mbps on more. Reaching five layers in the first place took 36 s and 60 s.
