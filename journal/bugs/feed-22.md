# feed-22: a film on the web with a live feed's ending went by in scraps

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the mend to [feed-13](feed-13.md).

**How it showed.** 40 s of `.ts`, `.flv` or `.webm` from a web server came in a second or two, and most of it was dropped.

**Cause.** Live feeds have those endings too, so they were not played in real time.

**Mend.** Such a source may not run ahead of the clock, from its first picture. Unlike a film, it may catch up after a stall, and is given up after 4 s.

**Test.** `TestWhatComesInARushIsPlayedInRealTime`.

**Cost.** A live one stays behind by whatever its server sends in a rush at the start.

**Later.** A film caught up after a pause too, and so lost about as much as the pause was long. Once such a source is too far behind for the backlog, its server is now asked whether it has a length.
If so it is a film, and goes on from where it was (`TestAFilmWithALiveFeedsEndingIsNotRushedAfterAPause`). That was found by the author of the last mend to feed-13.
That call could end a live feed, so neither kind is asked now, and neither catches up on more than 1.75 s: [feed-29](feed-29.md).
