# feed-220: watch left video from a CDN out of what it had received

**Found by** reading the code.

**Cause.** It added up only the origin and the peers.

**Mend.** It counts the CDN too, and gives `from_cdn_bytes`.

**Test.** `TestVideoFromACDNCountsAsReceived`.
