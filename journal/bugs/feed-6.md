# feed-6: an encoder that stopped while early left the origin failing

**Found by** the independent review of f5c650e.

**How it showed.** After a 429 and a stop, `/healthz` blamed the clock.

**Cause.** The last refusal was reported for ever.

**Mend.** A refusal counts only while it is recent, and the clock [can no longer](num-10.md) cause this one.

**Tests.** `TestEncoderThatStopsWhileEarlyIsNoFeed`.
