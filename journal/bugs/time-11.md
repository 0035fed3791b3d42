# time-11: an encoder that fell behind sent the audience to the trackers

**Found by** those who wrote and reviewed the mends near it. Which of them saw it first was not recorded.

**How it showed.** If segments came over three quarters of a segment later than they had, for eight in a row, every viewer said Hello within 8 s, and again when they caught up.

**Cause.** The first mend of [time-2](time-2.md) took a change of pace for a step of the clock. A late encoder looked just like an origin whose clock was put back.

**Mend.** Manifests name their clock, and the rules about pace are gone. Time-2 has the cost.

**Tests.** `TestAnEncoderThatFallsBehindDoesNotSendTheAudienceToTheTracker`, `TestAnEncoderThatIsAheadOfItsTimetableCostsNoHello`.
