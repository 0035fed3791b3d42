# base-7: A stalled uplink costs the base

**Showed.** An uplink that stalled for 3 s cost its viewer up to 8 s of picture, and a fall from 20 to 0.4 Mbps up to 11 s. One cut to under 50 kbit/s loses more (K20).

**Cause.** Lost requests are sent again up to 3 s later, and by then parents had hung up: after 5 s, or 2.5 s if they were its children too. It then had to shake hands through that same uplink.

**Mended in part.** A silent child stops counting after 5 s, but is kept for 10 s, except by the origin. A silent parent that is a child too is given up only as a parent. A choked viewer asks only for the base.
Over 40 seeds of 20 stalls each, 8 viewers are under 99%, where 41 were.

**Open.** After a fall, blocks that were handed over at the old rate fill the uplink for some 5 s, and nothing can withdraw them from a connection that is still wanted.
Hanging up on all but one to eight of those neighbours was no better. A greater lead for the base (40, and 220 for its age) did not help there, and weakens the deference of newcomers.

**Tests.** `TestANeighbourWhoseUplinkStallsIsStillAChildAfterwards`, `TestASilentChildStopsCountingBeforeItIsForgotten`, `TestAChokedViewerAsksOnlyForTheBase`.
`TestSimulatedShortStallOfTheUplinkCostsNoBase`, `TestSimulatedFastUplinkThatTurnsSlowCostsNoBase` and `TestSimulatedUplinkCutToATrickleCostsNoBase` are expected to fail.
