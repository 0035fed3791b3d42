# screen-32: a frozen or damaged download of the player left the page without a picture for good

**Found by** a second look at the mend to [screen-31](screen-31.md), and then shown in Chromium.

**How it showed.** If `mesh.bin` stopped coming, the page went on saying that it was "finding other viewers", as it did throughout a slow download. If one byte of it was damaged on the way, the page
said that it would play by itself, and never did. So it did if the host's own file was cut short.

**Cause.** Nothing timed the download. A file that does not unzip fails as the network does, so it was asked for again for ever, and each time the host said that the browser's damaged copy was up to date.

**Mend.** After 8 s the page says `queued`, and that the player is slow to download. If nothing comes for 20 s, it begins again. After that, or a damaged file, it passes over the browser's cache. A second damaged file stops it, with an `error` event.

**Tests.** `TestAPageWhoseDownloadFreezesSaysSoAndTriesAgain`, `TestASlowDownloadIsExplainedAndLeftToFinish`, `TestADamagedDownloadIsNotTakenFromTheCacheAgain`, `TestAPageWhoseHostHasADamagedPlayerStopsAndSaysSo`.

**Cost, and limits.** A page whose policy forbids WebAssembly fetches the file twice before it stops. The browser unpacks `mesh.bin.br` itself, so damage that it finds there still looks like a failure of the network.
