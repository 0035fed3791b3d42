# screen-31: a break in the player's download stopped the page for good

**Since then** `page.js` asks again for the player's script, and the origin's copy of the page asks again for `page.js` (`TestAPageWhoseScriptsBreakOffFetchesThemAgain`).
That takes an `onerror` attribute. It was tried in the exported page too, but Chromium reports it to a strict policy on every load. A policy that forbids the WebAssembly is now known from that kind of report, and gives an `error`.

The origin's page now has its scripts [inline](../first-second.md), and the `onerror` has gone.

**Found by** a model's independent test of the packages, relays and page.

**How it showed.** The origin was restarted while a page was fetching `mesh.bin`, which in a crowd can take half a minute. The page said that it had stopped, until it was reloaded. So it did when the computer's network changed, and so it would at the origin's own 503.

**Cause.** The file was asked for once.

**Mend.** After a failure of the network, a 429 or a 5xx, the player says `queued`, `no_signal`, and asks again after about 1 s, doubling to 15 s. Any other status, or a file that does not compile, still stops it.
**Test.** `TestAPageWhoseDownloadFailsSaysSoAndTriesAgain`.

**Cost, and limits.** A browser does not say why a request failed, so a site whose policy or CORS headers forbid the file now gets that state and errors in the console, and no `error` event.
Each try begins the file again. One that hangs is waited for as long as the browser waits. If the page or its script is what breaks off, none of this is running, and it needs a reload.
