# screen-311: a resting player with no picture said that it was playing

**Found by:** an independent test of the screens, in Chromium.

**Cause:** Every rest had the one description.

**Fix:** A rest keeps an obstacle's message, and otherwise says that the player is paused.

**Test:** `TestARestingPlayerWithNoPictureDoesNotSayThatItPlays`.
