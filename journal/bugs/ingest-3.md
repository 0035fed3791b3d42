# ingest-3: Televisions were told of a match's end up to 19 s early

**Found by** an independent test with ffmpeg as the television, under faults.

**How it showed.** After `match end`, an outage of 9 s ended the playlist 19 s short of the export. The relay then took `EXT-X-ENDLIST` back, and `watch` said ended, live, ended.

**Cause.** A match that was still taking its last pictures was published as ended, with the newest segment so far as its last.

**Mend.** Viewers are told that it is live until it is closed. A leader that finds a closed match still billed as live posts the programme again, whatever closed it, a restore included.

**Tests.** `TestViewersAreNotToldOfAnEndUntilTheLastSegmentIsKnown` failed without it, even with no fault. In the real case the television then had all of the export.

**What it costs.** If the encoder is dead at `match end`, viewers hear of the end up to a delay later, when the origin stops waiting for the tail.
