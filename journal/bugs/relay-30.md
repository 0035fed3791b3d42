# relay-30: a viewer in the only relay's queue never found a server that was added behind its name

**Found by** a model's independent test of the packages, relays and page.

**How it showed.** The link named one relay, which was full. A second server was put behind that name, as [relays.md](../../docs/operators/relays.md) advises. A newcomer got a place there at once. The four who were queued stayed so, beside 89 free places.

**Cause.** With only one relay in the link, a queued viewer kept its socket for good, and so its server.

**Mend.** That rule is deleted. It dials again every 4 to 12 s, as it does among several. **Test.** `TestItFindsAServerThatIsAddedBehindTheOnlyName`.

**Cost, and limits.** At first this cost a viewer [its turn](relay-32.md), and had it [counted twice](relay-33.md). A full queue of 1,000 costs a lone relay about 125 handshakes a second.
The name must lead a new socket to the new server at least now and then. A balancer that keeps each address to one server does not.
