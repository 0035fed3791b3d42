# K44: any node was a reflector (partly open)

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Mended.** An Offer bought 1 kB of probes at each of 8 hosts. At a native node it now buys one probe, which is shorter than the Offer, at each of 4, and all Offers share 100 more a second (`TestOffersDrawLessAtAHostThanTheyCost`).
Viewers also answer fewer Offers. The cost is that, under a flood of Offers, a lost probe may not be repeated.

A stranger behind the same carrier's NAT could aim those probes at any port of a home's network. One who is known only to share the public address may now name private ports only from 32768 up, which is where systems put a viewer's, and
a router's or printer's services are not (`TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHomeNetwork`). The cost is that two in one house who both chose low ports meet only through their router.

A false tracker, or anyone behind a proxy that adds no header, could name any port, and loopback too. But a tracker on the internet can truly see only a viewer's public address. So a native node now believes no more
of a tracker than the address at which it reached it allows (`TestATrackerCannotVouchForMoreThanItsOwnAddressAllows`). The cost is that a viewer which reaches a tracker on its own network by a public address probes no low private port either.

**The high ports.** A tracker cannot tell a carrier from a home. If a home's router does not turn packets back, one of two viewers there must send a first packet into its own network on nothing but the other's word, and a stranger can say the same.
Any rule therefore probes for both, or for neither. This stays open: `TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHighPort` is expected to fail, on the very input of `TestTwoInOneHouseMayProbeEachOther`.

Probing for neither was built, and undone. An independent test put twelve native viewers on one LAN behind a plain Linux NAT, with an origin of 2 Mbps, and they could no longer feed each other. That takes only plain use, and is worse than a few probes whose answers the stranger never sees.
Calling out by mDNS would help only within one subnet. One part was kept: such a sender's mDNS name must be a browser's kind, a UUID, and not `printer.local`.

**Browsers.** A page is not told a socket's address, so it believed any tracker. It now goes by a standalone tracker's URL, and takes a name on the internet for a tracker on the internet (`TestAFalseTrackerCannotAimABrowsersProbesAtItsHomeNetwork`).
An intranet must list such a tracker by a private address or name. A member is still believed, since it has the key.

**Proxies.** A server whose URL is https, and which has no certificate, must be behind a proxy. It no longer takes a private address for a visitor's own (`TestAProxyThatEndsTLSAndAddsNoHeaderIsNotTakenForANeighbour`).

**What no server can see.** A port mapping that rewrites addresses, and passes the bytes on unchanged, gives a member's tracker the very packets that viewers on that one machine would send. Those must be able to meet.
Behind such a mapping, strangers count as the neighbours of the origin and of browsers.

**Later: such a mapping now gives a stranger no more than a carrier's NAT does.** The tracker cannot tell, but it need not.

- Two at one *private* address now count only as sharing an address. That is all that the tracker has seen of them.
- A viewer that is said to be on the tracker's machine, and did not reach it by loopback, knows that something hides addresses. It believes that only of the origin.
- The origin probes no low private port, and no loopback, for anyone. A viewer that is truly so near can send the first packet.

`TestAPortMappingThatHidesAddressesMakesNoStrangerANeighbour` failed for all three kinds of node before. The cost is that two viewers on one machine, who reach the tracker by a private address and both chose ports under 32768, do not link.
A router that hides only outsiders, and shows its own network's viewers as they are, still makes strangers those viewers' neighbours: its packets are those of an intranet with one NAT inside. None of this was tried behind a real mapping.
