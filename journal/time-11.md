# time-11: an encoder that falls behind sends the audience to the trackers

**Open.** If segments come over three quarters of a segment later than they did, for eight in a row, every viewer says Hello within 8 s. It does so again when they catch up.
No picture is lost by that, but a large audience takes its trackers a minute or more to answer, and newcomers wait among them. That has not been measured at scale.

**Cause.** It is the price of [time-2](time-2.md). A manifest does not say when it was signed, so a late encoder looks just like an origin whose clock was put back.

**Tried.** Nothing. Spreading the Hellos out would leave pictures at the wrong time for as long. A manifest that named the origin's run would tell the two apart, and mend what is left of time-2.

**Test.** `TestAnEncoderThatFallsBehindDoesNotSendTheAudienceToTheTracker`, which is expected to fail.
