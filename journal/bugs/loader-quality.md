# loader-quality: quality stayed low for three minutes after a line recovered

**Found by** an independent test of the loader. Its twin rose within seconds.

**Cause.** One file in 30 measured the CDN, and the player was told the median of three.

**Mend.** While the player is told of less than 1.5 times its best rendition's rate, a file comes whole after each 6 s of video. A faster sample is believed at once, and followed by another, since a connection that has lost packets regains its speed only as it is used. Such a viewer saves at most 75% with files of 2 s, and 50% with files of 4 or 6 s, where it was 97%. One that is on a lower rendition by choice takes no samples now. The twins showed one more cause: a player whose line had fallen was hurried to a lower rendition though it had 7 s in hand, while its twin rode the fall out. It is now hurried only if it cannot afford three slow files.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer` (`recovers`, `regrows`, `stocked`), `make test-twins`.
