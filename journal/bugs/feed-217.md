# feed-217: the HLS address of watch ran two matches together, and played in any page's video element

**Found by** an independent test of the clients.

**Cause.** It ended a playlist only in a pause, and took a request with no `Origin` for a native player.

**Mend.** It goes by the match's last number, and keeps the ended list for three segments. It also heeds `Referer` and `Sec-Fetch-Site`.

**Test.** `TestAPlaylistIsSeenToEndThoughTheNextBeginsAtOnce` and `TestAnotherPagesVideoElementMayNotPlayTheHLSAddress`.
