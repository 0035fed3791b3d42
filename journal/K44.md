# K44: any node was a reflector (partly open)

**Mended.** An Offer bought 1 kB of probes at each of 8 hosts. At a native node it now buys one probe, which is shorter than the Offer, at each of 4, and all Offers share 100 more a second (`TestOffersDrawLessAtAHostThanTheyCost`).
Viewers also answer fewer Offers. The cost is that, under a flood of Offers, a lost probe may not be repeated.

**Open.** A stranger behind the same carrier's NAT, a false tracker, or anyone behind a proxy that adds no header can still aim those probes at private addresses: `TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHomeNetwork`.
A tracker cannot tell a carrier from a home, whose viewers need those addresses to meet. Nothing was tried. A browser probes as its maker sees fit.
