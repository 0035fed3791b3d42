# screen-303: a pause lost video with no word, and its time stuck

**Found by:** an independent test of the screens, in Chromium.

**Cause:** A player that rests has no tick, and a replay told nobody of a hole.

**Fix:** The screen is redrawn during a rest, and says how many seconds a replay left out. With no relay or CDN that video is still lost to the viewer, since a resting player fetches nothing.

**Test:** `TestAPauseThatLosesVideoSaysSo`.
