# relay-37: behind nginx, a playlist stood still until the skips had left it

**Found by** the author of the mend to [relay-36](relay-36.md).

**How it showed.** After the origin had been killed for 10 s, and three segments skipped, the guide's nginx gave the old playlist for 12 s. hls.js stood for 7 s, and lost four segments that the relays had.

**Cause.** Playlists allowed `stale-if-error`. nginx does not apply that to a 503, but it does once it has left both relays out for their 503s. It then gave its old copy, and never asked for the last resort.

**Mended.** Playlists no longer allow it. The guide's nginx already keeps its old copy for when the last resort fails too. In the same outage hls.js now shows three seconds of black, and neither stands nor loses any more.

**Tests.** `TestAPlaylistMayNotStandInForARefusal`, and with real nginx `TestRelayPlaylistGoesOnThroughGapsThoughNginxHasLeftBothRelaysOut`.

**Cost.** While every relay is down, a cache that was not set up by the guide gives an error, where it may have given its old playlist.
