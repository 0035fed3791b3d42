# sec-10: strangers got past a CDN, and one address held a relay's places or queue

**Found by** the independent review of f5c650e.

**How it showed.** `?1` after a segment's name drew it from the relay again, and `If-Match` drew an error that could be cached. One address kept the places that fell free, filled the queue, or took most of the HLS.

**Cause.** A segment had many addresses, and the queue and the ration were first come, first served.

**Mend.** Any other spelling is redirected or refused. A free place goes to the source that holds fewest, and one that wasted a place waits behind the others. A full queue drops the last of its largest source.
Half of the HLS burst is kept for sources that take only the base, and HLS always has a twentieth of the port.

**Tests.** `TestASegmentHasOneCacheableAddress`, `TestAStrangerCannotDrawACacheableError`, the tests in `relay/places_test.go`, and `BenchmarkSiege`.

That ration charged a whole segment for a `HEAD`, a short range or a 304, so a stranger could use it up with no bandwidth. What is not sent is now given back (`TestOnlyWhatIsSentUsesUpTheUpload`).

**Cost.** Many addresses can still take a relay: see [K42](K42.md).
