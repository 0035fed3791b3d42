# relay-20: with tickets, an outage of the origin stopped televisions behind a cache

**Found by** a model's independent test of the clients. [relay-2](relay-2.md) and [relay-12](relay-12.md) had it as a limit.

**How it showed.** The origin was down for 12 s. Behind the guide's nginx the playlist drew 502, and ffmpeg gave up for good.

**Cause.** A relay that is out of touch refused a proxy even as a last resort, and left it to the cache's old copy. A private playlist has none.

**Mend.** There is one more resort, `Layermesh-Last-Resort: 2`, at which a relay gives its last playlist to whoever has a good token. It could not be the same resort as the blank's:
then a relay that had long been cut off would answer in place of one that has only missed a segment or two.

**Tests.** `TestAPrivatePlaylistOutlastsAnOutageOfEveryServer`, and with real nginx `TestRelayPrivatePlaylistOutlastsAnOutage`.

**Cost, and limits.** A CDN needs one more rule, and in an outage asks each relay up to three times for each private playlist. If one relay was cut off before the rest, a player meanwhile sees an older playlist by turns.
A relay that is restarted during the outage has none to give.
