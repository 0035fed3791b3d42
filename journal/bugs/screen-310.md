# screen-310: timed data fired twice after a pause, or for a picture that was never shown

**Found by:** an independent test of the screens, in Chromium.

**Cause:** A replay's first segment was told whole, and whatever was waiting was told as the next segment came.

**Fix:** After an interruption, an event fires only if the video has played its moment. One that has fired does so again only after a seek. A segment that is too late to be shown fires none.

**Test:** `TestTimedDataFiresOnceAcrossAPauseAndOnlyIfItsPictureIsShown`.
