# K44: any node was a reflector (partly open)

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Mended.** An Offer bought 1 kB of probes at each of 8 hosts. At a native node it now buys one probe, which is shorter than the Offer, at each of 4, and all Offers share 100 more a second (`TestOffersDrawLessAtAHostThanTheyCost`).
Viewers also answer fewer Offers. The cost is that, under a flood of Offers, a lost probe may not be repeated.

A stranger behind the same carrier's NAT could aim those probes at any port of a home's network. One who is known only to share the public address may now name private ports only from 32768 up, which is where systems put a viewer's, and
a router's or printer's services are not (`TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHomeNetwork`). The cost is that two in one house who both chose low ports meet only through their router.

A false tracker, or anyone behind a proxy that adds no header, could name any port, and loopback too. But a tracker on the internet can truly see only a viewer's public address. So a native node now believes no more
of a tracker than the address at which it reached it allows (`TestATrackerCannotVouchForMoreThanItsOwnAddressAllows`). The cost is that a viewer which reaches a tracker on its own network by a public address probes no low private port either.

**Open.** The high ports remain: `TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHighPort`. A tracker cannot tell a carrier from a home, whose viewers need them to meet (`TestTwoInOneHouseMayProbeEachOther`).
If their router does not turn packets back, one of the two must send a first packet into its own network, on nothing but the other's word, and a stranger can say the same.
The only way round is for every viewer to call out on its network unasked, as by mDNS, and to probe only those whom it hears. That opens a second port on each, reaches no further than one subnet, and was not built.
To allow such a sender only a browser's kind of name would be a mend of one line. But native viewers in an office whose router does not turn packets back could then not feed each other at all, which is worse than a few probes whose answers the stranger never sees.
Nor would mDNS mend it for all. Take two viewers in two subnets of an office whose router passes no multicast, and turns no packet back. Before either has probed the other, each has heard only from outside, so a stranger who
shares the public address can show it the very same bytes. Any rule therefore probes for both, or for neither, and then no two subnets there can share a block.
A page is not told a socket's address, so a false tracker can still name any port to a browser, which probes as its maker sees fit. So can one on the viewer's own network, or one reached through a proxy there.
