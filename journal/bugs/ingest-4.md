# ingest-4: A standby that was once held up stayed behind, and repeated that much

**Found by** an independent test of two real encoders on one playlist, frame by frame.

**How it showed.** After the standby was paused for 8 s, or its playlist failed for 10 s, a later take-over broadcast 7 to 9 s again, with any splice in them.

**Cause.** A source that can wait goes on from where it was, in real time. That is right on air, but it never caught up, even while every segment was refused.

**Mend.** The feed keeps count of its hold-ups, and plays up to three times as fast while nothing goes out and the encoder has room. If that starves it, the source lost the time itself, and the count is dropped.

**Tests.** `TestAnEncoderThatWasHeldUpCatchesUpWhileNothingGoesOut` ended 7 s behind without it. Both real cases then repeated nothing.

**Not tried.** Passthrough keeps its own time, and was not run in this way.
