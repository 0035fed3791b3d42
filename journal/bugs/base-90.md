# base-90: a visitor who was asked to wait for the page was never let in

**Found by** a model's independent test of the page.

**How it showed.** An origin of 10 Mbps had 40 first visits in 4 s, and told Chromium that the page would try again by itself. The crowd had been served 8 s later, but in 70 s the tab never asked again.

**Cause.** The answer relied on a `Refresh` header. Every link has a fragment, and a browser takes a refresh of such an address for a move within the page. The test looked only for the header.

**Mend.** The page reloads itself by a script, a second after the header's time. A proxy that adds a policy against inline scripts would stop that.

**Test.** `TestAVisitorWhoIsAskedToWaitIsLetInWithTheWholeLink`, with `-tags browser`.
