# K51: made-up viewers could outvote real ones in the census (partly open)

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** One machine with 900 made-up addresses, beside 100 viewers who had no picture, had the dashboard say that nine in ten had the base on time. It decides nothing about the stream.
The census is also a sample: [its entry](../audience-census.md) says how far out it has been.

**Cause.** Each address has a vote. One vote for each source would lose the thousands behind a carrier's NAT.

**Mended.** Given five sources, each one's reports of a picture count for at most half as many as there are sources, and reports of none all count. So one machine cannot hide a blackout, unless it makes up so many that under
five others are on the panel, and a carrier's is still shown in full. To show the lower of the counts by viewer and by source was tried first: a liar with a source of its own then weighed more than one viewer.
[ops-2](ops-2.md) mended another part, the viewers at relays.

**Cost.** If most viewers share a source and do well, trouble among the few others looks larger than it is.

**Open.** Made-up viewers still swell the audience, and can feign a blackout. No rule can stop that and be right for a carrier's NAT, since a tracker is told the very same. Tickets make each address cost one.

**Tests.** `TestMadeUpAddressesCannotHideABlackout`, `TestABlackoutBehindOneCarriersAddressIsShownInFull`; and, failing on the same Hellos, `TestMadeUpAddressesCannotFeignABlackout`.
