# feed-215: an outage of its server ended a film, or cost its sound

**Found by** an independent test of the feed.

**Cause.** Failures were passed to ffmpeg, which skips segments of DASH, and whose two decoders retried out of step. A holding page, or a mirror's other date, was taken for another film or for a segment.

**Mend.** The encoder waits for the server itself, with no limit, and the pictures wait for the sound meanwhile. A web page is a failure, and an `ETag` outranks a date.

**Test.** `TestAFilmOnTheWebIsWholeAfterAnOutage`.
