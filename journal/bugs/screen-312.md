# screen-312: a player could start two peers

**Found by:** a reading of the code, confirmed by a test in Chromium.

**Cause:** Joining read the viewer's limit, and a change in it joined again, by a state that was out of date.

**Fix:** A player that has a session starts no other.

**Test:** `TestAPlayerWhoseLimitWasRaisedElsewhereStartsOnePeer`.
