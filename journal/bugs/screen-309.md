# screen-309: mobile data got the top layer, and the version for televisions ignored the cap

**Found by:** an independent test of the screens, in Chromium.

**Cause:** An unknown ladder counted as no limit, and the browser's own player was always given every rendition.

**Fix:** The default is the base until the ladder is known, which costs a few seconds of quality. Under a cap, the browser's player gets one rendition, and so cannot adapt. A cap is a rate, so a change to a much smaller ladder can still let a few top layers through.

**Test:** `TestMobileDataNeverGetsTheTopOfASmallLadder`.
