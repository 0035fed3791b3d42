# K42: many addresses can take a relay

**Open.** From 100 addresses, downloads of HLS leave a television 3 segments of 30 at a relay of 10 Mbps. Children who take each base and never read it keep latecomers queued. No viewer skips.

**Cause.** Shares go by address, and a hundredth of that relay is less than one base. Without tickets, nothing tells such strangers from an audience.

**Tried.** [sec-10](sec-10.md) shared the places, the queue and HLS by source, which holds against a few addresses. Nothing more was tried. A CDN in front, or tickets, avoids it.

**Test.** `TestAHundredAddressesCannotTakeAllTheHLS`, which is expected to fail.
