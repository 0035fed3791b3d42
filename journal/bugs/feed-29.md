# feed-29: a hiccup took a live feed on the web off air

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** a model's independent test of the later mend to [feed-22](feed-22.md), which caused it.

**How it showed.** A live `.ts` over HTTP paused for 2.5 s, which used to cost nothing. If its server took one caller at a time, the feed went down, and 2 to 7 s were lost.

**Cause.** The encoder called again, to ask whether it was a film. One server hung up on ffmpeg to answer. The other did not answer, and the pictures waited until that passed for a stall.

**Mend.** Nobody is asked. Film or live, a source that is over 1.75 s behind goes on from where it was, as a playlist does. A pause of 3.3 s, which always used to lose a second, now loses nothing.

**Tried.** To catch up slowly, by a fifth of a second in each. It still lost whole seconds, of films too.

**Test.** `TestALiveFeedIsNotCalledASecondTimeAfterAHiccup`.

**Cost.** A live one stays behind by as long as it, or the encoder, has stalled.
