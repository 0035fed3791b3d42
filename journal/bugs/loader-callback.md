# loader-callback: an exception left a player with no callback

**Found by** an independent review. hls.js 1.4 froze for good when its line fell.

**Cause.** The adapter set a property that has no setter there, before it called back. Each adapter also translated the loader's errors into the player's, and a timeout lost its statistics on the way.

**Mend.** [One guard](../the-loaders-guard.md) gives a whole file or nothing. Given nothing, the adapter makes the player's own request, so the translations are gone. A failed range now costs the player one more round trip.

**Test.** `TestTheLoaderGivesWayToThePlayersLineAndBuffer`, in its stories of the guard.
