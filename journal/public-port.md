# One gate on the public port

**Decided.** Every byte of the public TCP port passes one gate (`httpd.Gate`), which holds it to the descriptors, upload and CPU that seeding
can spare, and shares whatever is short among sources. It charges by the kernel's count. The page's pacer, the tracker's relay budget and their
guesses at overhead are gone: each was a budget that one stranger could spend for everyone, and none knew what had really been sent.

## The problem

Five cheap attacks from one laptop each took the picture from viewers, kept newcomers out, or made nodes probe their own loopback. They are
now `TestNoStrangerStopsTheMatch`, in `internal/lab/e2e`.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Too many connections | The source that holds most gives way. | `netutil.LimitListener` stops accepting, so the attacker keeps every place. A fixed cap for each address shuts out a carrier's NAT. |
| A table that is always full | New entries have 2 s of grace. | Without it, a NAT's second visitor is the largest source's, and is dropped by the very next arrival. |
| Sharing upload | Two lanes: sources that have asked for about one visit, and the rest. | One rotation of all sources was built first. Under the second attack from 100 addresses, the newcomer's share was a hundredth, and it got 503. With lanes it had the page in 1.7 s (real, loopback, a 12 Mbps origin). |
| What to charge | `TCP_INFO`'s bytes and segments, with writes paid for in advance. | Counting writes charges for bytes that never leave, and misses acknowledgements. |
| Private candidates | The tracker says how near a sender is, and neighbours can only lower that. | Believing an offer that shows the same public address: anyone can write one. Asking the stack for a neighbour's address: browsers may hide it. |

The last choice has a price. Two viewers behind one NAT who meet through a distant neighbour get their local path only while both still have a socket
to a tracker.

## Results

Real, on loopback: `go test ./internal/lab/e2e -run Stranger -full -v`, which has 30 viewers, 60 Mbps and 4,096 files. The five attacks, and 70,000
tiny messages a second, were made on the origin from 1 address and from 100, and on a lone tracker from 100. No viewer missed the base, no segment was
late, and a newcomer had the page and a picture in 0.8 to 2.8 s.

The default run is smaller. On two cores that other work shared, one viewer skipped one segment, during the attack of a single Hello; the cause was
not found. With the attackers inside the test's own process, under the race detector, every case failed on two cores. So they are a program of their
own, run with `nice`.
