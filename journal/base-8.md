# base-8: Uplinks slower than the first guess collapse in a rush

**Open.** Ninety viewers with uplinks of 180 to 280 kbit/s arrive in 8 s, at a cover of 2.2. Most miss the base for a while. If they are told their rates, next to none do.

**Cause.** A viewer assumes 480 kbit/s until it has measured, and so floods its own uplink.

**Tried.** A first guess of 240 or 160 kbit/s did not help.

**Test.** `TestSimulatedUplinksSlowerThanTheFirstGuessCostLittleBase`, which is expected to fail.
