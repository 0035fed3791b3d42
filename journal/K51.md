# K51: made-up viewers can outvote real ones in the census

**Open, in part.** One machine with 900 made-up addresses, beside 100 viewers who had no picture, had the dashboard say that nine in ten had the base on time. It decides nothing about the stream.
The census is also a sample: [its entry](audience-census.md) says how far out it has been.

**Cause.** Each address has a vote. One vote for each source would lose the thousands behind a carrier's NAT.

**Tried.** Nothing. [ops-2](ops-2.md) mended another part, the viewers at relays.

**Test.** `TestMadeUpAddressesCannotHideABlackout`, which is expected to fail.
