# Members prove themselves with the broadcaster's key

**Decided.** Members of a group talk over mutual TLS 1.3, with one TLS key that each derives from the broadcaster's. Each dials every other once for each of three lanes,
and both ends of a lane send a beat five times a second. So there is nothing to hand out but the key, video never holds up a heartbeat, and a member that has frozen or been
cut off is given up after 1.5 s and dialled again.

## The problem

Members send each other the broadcast before it is signed, and votes that decide what is. Whoever can write to that link can broadcast, and whoever can read it has the video
without a ticket. It may cross the internet. And the ledger is a state machine on one loop, which must never wait for a socket.

## Proving and encrypting

These were weighed by reading. Only the first was built.

| option | to hand out | why not |
| --- | --- | --- |
| **A TLS key derived from the signing key, by HKDF** | nothing | |
| The signing key itself, as the TLS key | nothing | It would sign bytes that a stranger helps to choose. Deriving another costs one line. |
| Each member's public certificate | nothing, if it has `host` | It proves a name, and not that the member has the key. Many set-ups have none, and it expires by a clock that the members have yet to agree on. |
| A private authority, as etcd has | a certificate for each member, and renewals | It would let one member be revoked. But every member holds the signing key, so one that is stolen can broadcast anyway. |
| Noise, with a shared secret | nothing | A new dependency, and HTTP between dashboards would need its own wrapping. |

The certificate carries the member's address and the broadcast's name. The dialler checks the address, so its own connection cannot be turned back on it. A wrong key, name or spelling
each get a message of their own, since those are the mistakes that an operator will make. Dates are never checked.

Connections that have not finished the handshake share the same few places, by source, as strangers on the admin port.

## Lanes and beats

A segment of 500 kB takes 40 ms on a line of 100 Mbps, and a member that is catching up is sent about ten at once. A follower stands for election after 300 ms of silence. So on one
connection, a catch-up would depose the leader. HTTP/2 or QUIC could interleave them, but HTTP/2 still shares one TCP queue, and QUIC is a large dependency for three peers.

The design had two lanes. The trackers' census became a third, because otherwise every message, segments too, would have been copied to put a tag in front of it.

TCP alone will not do for noticing failures. A frozen process's kernel goes on acknowledging. After a cut, retransmission has backed off for about as long as the cut lasted. Beats go both ways
so that the sender, who must redial, is the one to notice. Any byte counts as a sign of life, so a slow line that is delivering a long message is not cut.

A lane's queue holds 64 MiB, and is dropped whenever its connection fails. Raft sends again what still matters.

## What it costs

Real processes on four shared cores, over loopback, with one disk. Each figure is the median time of 35 PUTs of 500 kB.

| | ms |
| --- | --- |
| Release 0.2 (4beecc4), three runs | 5.0, 5.2, 5.2 |
| One origin on the ledger, alternately with those | 5.7, 6.9, 5.1 |
| A group of three, at the leader | 6.5 |
| The same, at each follower | 8.2, 9.4 |

Between real machines, add a round trip, and another at a follower.

## What went wrong

- A message was first limited to two of the largest segments, before the ledger existed. A copy of the log is one message, so the limit is now the ledger's own.
- An origin that has lost its disk was first treated like any other that is not serving, and took no children. With no lone tracker and an encoder that has no receipt, it then had no witness,
  and gave up after a minute. It now takes children until one has shown it a manifest.
