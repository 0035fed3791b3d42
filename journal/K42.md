# K42: many addresses can take a relay

**Open.** From 100 addresses, downloads of HLS leave a television 3 segments of 30 at a relay of 10 Mbps. Children who take each base and never read it keep latecomers queued. No viewer skips.

**Cause.** Shares go by address, and a hundredth of that relay is less than one base. Without tickets, nothing tells such strangers from an audience.

**Tried.** [sec-10](sec-10.md) shared the places, the queue and HLS by source, which holds against a few addresses. Nothing more was tried. A CDN in front, or tickets, avoids it.

Four addresses that find a relay with no viewer can also feign a strain ([relay-3](relay-3.md)), and leave it an eighth of its places for some minutes. With no other witness, that is just what a real one looks like.

**Tests.** `TestAHundredAddressesCannotTakeAllTheHLS`, `TestAHundredAddressesThatTakeEachBaseCannotKeepALatecomerQueued` and `TestManyCannotFeignAStrainAtARelayThatHasNoViewer`, which are expected to fail.
The case `slow-from-100` of `BenchmarkSiege` fails for the second reason, whenever the latecomers are let in late.
