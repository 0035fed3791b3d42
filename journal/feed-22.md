# feed-22: a film on the web with a live feed's ending went by in scraps

**Found by** an independent tester of the mend to [feed-13](feed-13.md).

**How it showed.** 40 s of `.ts`, `.flv` or `.webm` from a web server came in a second or two, and most of it was dropped.

**Cause.** Live feeds have those endings too, so they were not played in real time.

**Mend.** Such a source may not run ahead of the clock, from its first picture. Unlike a film, it may catch up after a stall, and is given up after 4 s.

**Test.** `TestWhatComesInARushIsPlayedInRealTime`.

**Cost.** A live one stays behind by whatever its server sends in a rush at the start.
