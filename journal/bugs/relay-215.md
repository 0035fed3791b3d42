# relay-215: a CDN that added 2 s cost its viewers half their segments

**Found by** an independent test of relays and caches, once. A simulated viewer then showed it every time, and lost a few at 1.3 s too.

**Cause.** A viewer with no mesh asked for one manifest at a time, and never reckoned a round trip at over a second. It took the rest of the wait for a slow download.

**Mend.** It asks for as many manifests at once as its round trip needs, and that may be 2.5 s. Nothing changes under half a segment.

**Test.** `TestALoneCacheThatIsSlowWithinTheDelayCostsNoBase`.
