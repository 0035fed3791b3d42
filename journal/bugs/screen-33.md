# screen-33: a tab at a relay counted an eighth of what it sent

**Found by** a second look at the page's figures, and then shown by the kernel's count.

**How it showed.** A tab with no UDP took 4.2 Mbps from a relay. It sent 42 kbit/s, and `stats.sent`, the panel and the notice said 5.

**Cause.** The page reckoned acknowledgements only for WebRTC, and a relay's video comes by a WebSocket.

**Mend.** It reckons one for every second packet there too, as `watch` does. **Test.** `TestATabAtARelayCountsWhatItSends`.

**Cost, and limits.** A page cannot see how often TCP acknowledges, so it errs on the side of the viewer's data plan: in the same case it now says 94 kbit/s for 44. So the panel and the notice say "up to" once a relay has sent anything. Opening a socket, and handshakes that fail, are still not counted.
