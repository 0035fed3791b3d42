# door-cdn-http1: a full door reset a new address of a CDN that offers only HTTP/1.1

**Found by** a reading of the code that lets a CDN past a full door.

**Cause.** A ClientHello that named HTTP/1.1 was taken for a browser's. Such a CDN came in only by calling again, as a viewer with no UDP does.

**Mend.** One that names only HTTP/1.1 gets a trial too, unless it has an extension that marks Chromium, Safari or Firefox. Only Chromium's was checked against a real browser.

**Test.** `TestACDNThatOffersOnlyHTTP1PassesAFullDoorFromANewAddress`, `TestABrowsersWebSocketIsNotTakenForACDN`.

**Cost.** A native viewer's refused socket may now draw on the trials' 5% of the upload. It earns only a handshake.
