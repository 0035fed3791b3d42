# screen-21: a site could seek back to a late picture

**Found by** a model's independent test of the clients.

**How it showed.** After `player.currentTime -= 3`, a picture or two from 3 s before were shown, until the pace next looked and sent the video back.

**Cause.** The element passed `currentTime` on to its `<video>`, which keeps some history.

**Mend.** Setting it does nothing. **Test.** `TestASiteCannotSeekToAPictureThatIsLate`.

**Limit.** A script that reaches into the element for the `<video>` itself can still move it for a moment.
