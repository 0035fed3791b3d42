# base-16: A parent whose clock stood still kept its child at the base

**Found by** the author of a mend to [time-2](time-2.md), with real processes.

**How it showed.** An origin's clock was made to lose 1.3 s, as when its virtual machine is frozen. One of its children then took its own download for 450 kbit/s, and stayed at the base for over 50 s.

**Cause.** A viewer measures each frame's delay against the shortest seen from that parent. After the freeze every stamp was 1.3 s older, which looked like a queue that never drained.
With few other parents, that is a full download. The allowance for drift would have taken an hour and a half to wear it off.

**Mend.** No block can have been sent before it was asked for. If one seems to have been, that parent's shortest delay is measured afresh.
A loss shorter than the time that a request takes goes unnoticed, as before.

**Test.** `TestAParentWhoseClockStoodStillIsNotTakenForAQueue`, in which the viewer stayed at the base for good. The run of real processes was not repeated.
