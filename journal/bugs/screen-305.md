# screen-305: the timeline said Live off air, and the tab's title was an internal name

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The timeline took no lag for live, and the title fell back on the broadcast's name.

**Fix:** The timeline has the label's colour, and says Live only while the live picture plays. The title falls back on "Live broadcast".

**Test:** `TestAViewerWhoIsBehindIsToldOfItsOwnMatchAndTime`, `TestAPauseThatLosesVideoSaysSo`.
