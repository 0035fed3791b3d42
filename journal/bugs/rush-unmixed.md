# rush-unmixed: a tight mesh that grew from single contacts lost the base

**Found by** simulating `rtc-tight` with 100,000 viewers. Up to 921 watchers lost over a segment, most of whom had come in the first seconds.

**Cause.** After the first 600, each newcomer had one contact, and found all its parents around it. The young mesh fell behind, and its viewers then queued themselves.
The door stood idle for half of the time meanwhile. This came out of [a trial of pacing the door](../one-queue-at-the-door.md), which has the figures.

**Mend.** While nobody waits at the door, a large host gives four contacts to as many as 1.5 s of its upload pays for. On the first 15 s of that ramp, 2 watchers were short in place of 552.

**Test.** `TestAYoungMeshIsMixedWhileTheDoorHasNoQueue`.

**Cost.** That upload, once in two minutes. At an origin of 10 Mbps, a first picture in a tight rush came 0.5 s later.
