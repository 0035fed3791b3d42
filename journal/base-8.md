# base-8: Uplinks slower than the first guess collapse in a rush

**Open.** Ninety viewers with uplinks of 180 to 280 kbit/s arrive in 8 s, at a cover of 2.2. Three in ten miss the base for a while. If they are told their rates, next to none do.

**Cause.** A viewer assumes 480 kbit/s until it has measured, and so floods its own uplink. It then took the link to be twice as fast as its handshakes and adverts, which bought more handshakes.

**Mended in part.** It takes it to be 1.25 times as fast. On seven seeds, the base missed fell from 5.4% to 3.0%.

**Tried.** A first guess of 240 or 160 kbit/s did not help alone. With this, and a third of the handshakes, 160 left 2% missed, but every newcomer would start from that guess.

**Tests.** `TestALinkThatIsBusyWithHandshakesIsNotTakenToBeMuchFaster`, and `TestSimulatedUplinksSlowerThanTheFirstGuessCostLittleBase`, which is expected to fail.
