# loader-unfed: every loader told the origin that it had no video

**Found** while counting a viewer's messages. With files of 2 s at a delay of 3 s, an origin of 6 Mbps had 164 children among 250 simulated viewers,
where it wants 12. Manifests, acknowledgements and handshakes took a quarter of its upload, and a file took 2 s to leave it.

**Cause.** A viewer said that it was unfed if its last base but one was a delay old. Two such files take longer than that, so most said it, and the origin
finds a place for each that does. The other test, no block for 3 s, was likewise met between files of 4 s.

**Fix.** Both waits are now at least half a segment longer than the usual gap. The CDN's share for that audience fell from 0.26 to 0.155.

**Cost.** With long segments, a viewer that really is unfed says so up to a segment later.

**Test.** `TestBetweenLongSegmentsAViewerDoesNotTellTheOriginThatItIsUnfed`.
