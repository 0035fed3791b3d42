# screen-304: a viewer who was behind had the live match's title, state and delay

**Found by:** an independent test of the screens, in Chromium.

**Cause:** Each was read from the peer, which knows only the live edge.

**Fix:** The title is that of the match which holds the segment on the screen. `ended` fires as the picture leaves a match. The time and the details count breaks. `behind` still counts only video: in real time, `behind += 10` could never cross a long break.

**Test:** `TestAViewerWhoIsBehindIsToldOfItsOwnMatchAndTime`.

**Cost:** with the other fixes of the player and its peer, the page grew from 1,040 to 1,050 kB with brotli, and from 1,340 to 1,350 kB with gzip. Its test's limits rose to 1,060 and 1,362 kB.
