# The broadcast's own servers at the door

**Decided.** An origin or a relay signs a token for each connection and each request. A CDN is known by the addresses that have shown its secret.
What a call shows before TLS earns only a handshake. A visit is still the door's to judge, unless its request has a good token.

## The problem

A busy door resets a call before it has cost anything, and so before the caller can say who it is. The one exception was an address that had been
sent video in the last 10 to 60 s, which a restart forgot, and which let a viewer at that address skip the queue.
With 170 a second arriving at an origin of 2 Mbps, a relay that restarted had no video for 32 s, and an origin's restart cost its CDN's viewer 15 segments of 23.

## The options

Only the chosen one was built. The rest were ruled out by these cases.

| option | why not |
| --- | --- |
| Trust the listed addresses | A relay's calls need not come from the address at which it is listed. Anyone behind its NAT or proxy would pass for it. |
| A second port for servers | Every firewall and CDN would have to be set up again. |
| A fixed token, as the admin port has | It is in the clear, so whoever saw it once could use up the servers' share. |
| A token with a time | A tracker or relay may have a wrong clock, and a tracker learns the origin's only once that has got in. |
| A token in the knock | The visit by UDP would need a second kind of cookie, and a relay's reports go by TCP anyway. |
| Relays' keys in the signed list | Each restart of a relay with no disk would be a change in the log, and a bulletin for every viewer. |

## What was built

- **Tokens** (`network/servertoken`). Each has a run and a serial number, and a checker takes it once. One goes among the TLS protocols, and can never stand for a request's.
  The origin trusts the keys that its dashboard believes, and names them to each lone tracker on its socket.
- **First bytes.** The gate looks at those of every call that the door does not let in, and no longer only at some. Silent calls give way by source.
- **A CDN** can show nothing before TLS. Its addresses are kept in `pullers`. A call from a new one, whose ClientHello names no protocol, has a twentieth of the upload
  for handshakes. So has one with a token that is not trusted, such as a new tracker's request for the list.
- **A relay that is told a turn calls again after 2 s**, since the origin may have learned its key by then. One that is not listed gets in at its turn, as before.

| with a queue of 30 to 200 s | before | after |
| --- | --- | --- |
| a relay is well again | 32 s | within 1 s, five times of five |
| segments that the CDN's viewer lost in the origin's restart | 15 | 0, five times of five |

## What it costs, and what is left

- A request between servers is 190 bytes longer, and takes a signature. A refused call takes a goroutine until its first bytes come.
- A relay with no disk has a new key, which the origin learns within 5 s.
- A token does not name its server, since a server does not know all its names. Whoever can read a request can use its token once at each other server, or after a restart.
  With TLS, that is only the server to which it was sent.
- A CDN's address that has never been seen shares that twentieth with any flood that looks like it, and with `watch` where there is no UDP.
  If it offers HTTP/2, it shares that of the page. If it offers only HTTP/1.1, it looks just like a browser, and gets in at its second call as they do.
