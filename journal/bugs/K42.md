# K42: many addresses can take a relay

**The slow downloads are mended by [relay-over-https](../relay-over-https.md).**

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Open, in part.** Strangers with 100 addresses who take each base keep latecomers queued. Four who find a relay with no viewer can feign a strain ([relay-3](relay-3.md)), and leave it an eighth of its places for some minutes. No viewer skips.

**HLS, half mended.** Downloads from 100 addresses left a television 3 segments of 30, since a share counted only what was taken, and a hundredth of that relay is less than one base.
The last quarter of the ration is now for sources that *ask* for no more than the base (`TestAHundredAddressesCannotTakeAllTheHLS`). Strangers who each ask for just that are an audience.
But on real sockets (`hls-from-100` of `BenchmarkSiege`) the television still got only 6 of 30, each slowly. The likely cause is that the strangers' playlists and refusals fill the port, of which its share is a hundredth.
That part has no test in `make test`. Two ways to reserve the port for a source that asks for no more than the base were tried on real sockets. Strangers can earn either, and neither was kept.

| reserved | the television got, of 30 | the viewers |
| --- | --- | --- |
| nothing; two runs | 4 and 6 | none skipped; the latecomers had 12 to 14 pictures fewer than the first |
| one and a half bases for its connection; four runs | 24 to 29 | **the first two skipped up to 10 segments, in three runs** |
| only each segment that it was allowed; three runs | 22 to 25 | none skipped, but the latecomers had 14 to 22 fewer |

The last is the more promising. But it lets strangers share the children's lane, which has been tried at only this one size of relay, and it keeps newcomers waiting up to 8 s longer.

**Why the places cannot be mended.** Forty addresses that came first and take each base send the relay exactly what forty viewers would. Any rule that lets the latecomer in puts a real viewer out in that other case,
where the fifth promise wants the latecomer queued. Only tickets tell the two apart.

**The feigned strain.** With no other witness, it is just what a real one looks like. Lifting the limit when those who are kept still go without would pass the test, but not stop strangers who then behave, so it was not done.
Admitting newcomers as witnesses would make the first viewers pay in a real strain ([K28](K28.md)).

**Tests.** `TestAHundredAddressesThatTakeEachBaseCannotKeepALatecomerQueued` and `TestManyCannotFeignAStrainAtARelayThatHasNoViewer`, which are expected to fail. So is `TestFourSlowDownloadsAreNoStrain`, where honest viewers do the same harm ([relay-13](relay-13.md)).
The case `slow-from-100` of `BenchmarkSiege` fails for the first reason, whenever the latecomers are let in late.
