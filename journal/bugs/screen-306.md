# screen-306: a tap or a double click pressed a control that had not been seen

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The buttons came as the finger landed, and the tap went to what was there as it lifted. The first of two clicks put another button under the pointer.

**Fix:** A touch brings the buttons only after its click. A second click counts only on the target of the first.

**Test:** `TestATapShowsTheButtonsAndPressesNone`, `TestADoubleClickAnswersTheQuestionOnce`.
