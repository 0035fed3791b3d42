# time-13: a tracker that had lost the origin kept deadlines from being reported

**Found by** a model's independent test of the promises.

**How it showed.** An origin's public side was cut off for 20 s and 45 s, while its encoder went on. Its viewers said `off_air`, reported nothing, and gave 288 skips up to 37 s late. That broke B2 of [the promises](../../docs/promises.md).

**Cause.** A lone tracker put a fresh time to the last segment that it had heard of. A viewer took that for proof that nothing had been made, and no deadline in a pause is reported.

**Mend.** An Introduction says for how long the tracker has not heard from the origin, and the viewer dates the word by that. So it says `no_signal`, and reports each deadline as `missed`.
An origin whose process ends hangs up between two pings. The tracker's word then stays fresh, and viewers say `off_air` as before.
Keeping `off_air` in both cases and adding `missed` lines was tried first. It left a viewer with no picture that did not say `queued`, and had it say two things that disagree.

That broke V5 for a frozen origin, and missed a cut that sends resets, or an origin that restarts behind one. [time-15](time-15.md) has the present rule, and the tests.
