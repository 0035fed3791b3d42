# K49: a browser passed a small upload limit

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**How it showed.** Requests and acknowledgements take over 4% of what a tab receives, and it cannot hold back the second. So at 4 Mbps it sent about 0.17
Mbps, whatever its limit. `watch` did not count TURN over TCP.

**Mended.** A page takes only the layers that its limit can pay for, at 6% of their rate plus 50 kbit/s (`Config.Unshaped`). TURN over TCP is counted as a
tracker's socket is. A limit that cannot pay even for the base can be kept only by receiving nothing: at 400 kbit/s the acknowledgements alone are over 10. So the
player then leaves, says `low_limit`, and joins again when the limit changes.

**Tests.** `TestATabKeepsToASmallLimit`, and `TestATabKeepsToALimitThatTheBaseAloneWouldPass`, by the kernel's count; `TestASmallLimitAffordsFewerLayers`; `TestTURNOverTCPIsCounted`.

**Cost.** With the default ladder, a site's limit of under 0.3 Mbps costs layers. The least that the player's own list offers is 0.5, which pays for 7.5
Mbps. Under 0.074 Mbps there is now no picture, though the base usually costs only 25 to 40 kbit/s.

**Limits.** The player looks once a second, and must join to learn the base's rate. TCP is still reckoned and not read from the kernel, and is paid for afterwards.
