# screen-307: small screens hid the question, the title and the closing message

**Found by:** an independent test of the screens, in Chromium.

**Cause:** The bar slid away with the question in it, the title had only the width left over, and the buttons lay over the message.

**Fix:** The bar stays while it asks. A narrow bar gives the title a line. A message leaves one row for the buttons, and the picture's box grows if it must. On a phone held sideways, the question now covers the top of the picture until it is answered.

**Test:** `TestSmallScreensHaveRoomForTheQuestionTheTitleAndTheEnd`.
