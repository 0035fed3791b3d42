# base-16: A parent whose clock stood still kept its child at the base

**Found by** the author of a mend to [time-2](time-2.md), with real processes.

**How it showed.** An origin's clock was made to lose 1.3 s, as when its virtual machine is frozen. One of its children then took its own download for 450 kbit/s, and stayed at the base for over 50 s.

**Cause.** A viewer measures each frame's delay against the shortest seen from that parent. After the freeze every stamp was 1.3 s older, which looked like a queue that never drained.
With few other parents, that is a full download. The allowance for drift would have taken an hour and a half to wear it off.

**Mend.** No block can have been sent before it was asked for. If one seems to have been, that parent's shortest delay is measured afresh.

**A loss shorter than the round trip** went unnoticed, and one of over 120 ms did the same harm. An independent model found that with real processes: losses of 160, 280 and 550 ms,
at round trips a little longer, each left a lone child at the base. A queue adds as much to a round trip as to a frame's delay, and lost time adds only to the delay.
So the delays are also measured afresh if a frame seems 100 ms later than its round trip was, against the quickest of 32 that met no queue.
Going by any 32 mistook a download that is always full for lost time.
**The cost** is that a real queue still can be, until that parent's next prompt advert. That happened three times in all of the pinned simulations, which pass.

**Test.** `TestAParentWhoseClockStoodStillIsNotTakenForAQueue`, in which the viewer stayed at the base for good.
`TestADistantParentWhoseClockLostALittleIsNotTakenForAQueue` and `TestOnlyADelayThatTheRoundTripDoesNotShowIsTakenForLostTime`.

**With real processes**, an origin was stopped and its clock held for 0.3, 1.3 or 5 s. Before the first mend a child fell to the base for good in three runs of four, and after it in none.
After the second, the three distant children came back to every layer.
