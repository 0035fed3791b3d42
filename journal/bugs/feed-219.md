# feed-219: an encoder that started between matches changed the ladder unasked

**Found by** an independent test of the operator's tools.

**Cause.** The origin then names no ladder, so the encoder took its default.

**Mend.** It takes the last match's, and passthrough does if that fits.

**Test.** `TestAnEncoderThatStartsBetweenMatchesKeepsTheLastLadder`.
