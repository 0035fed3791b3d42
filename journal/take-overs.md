# Which segment a standby takes over with

**Decision.** A standby's segment is covered if the broadcast has had the moment that it shows. Two encoders of one source give its timestamps, which settle that exactly.
Otherwise it is [when the encoder says that its first picture was made](when-a-picture-was-made.md). Failing that, it is when the segment was ready, less the time for which its feed had been held up (`pace`).

It used to be compared with the last due time. But each take-over moves the timetable away from the feed, so the second left a segment out, and a new file was taken for one that had been shown.

Without timestamps, an encoder that is 0.3 s later looks just like one that cuts its segments 0.3 s later. The choice that repeats nothing of the first leaves out part of the second. So up to a segment is still repeated, and none is left out.
Each repeat puts the broadcast further behind, which a live encoder makes up by dropping a segment once it is more than one ahead.

A standby replaces an encoder that has fallen behind only if it is not behind itself. A slow line counts as behind after two late segments that spent most of their time on the way. To go by lateness alone would blame an encoder for an election or a slow disk.

The first fix still let two encoders take turns on busy cores, in 4 runs of 5, while both worked off a backlog. So one that has been held up in the last half of the delay takes over only from silence.

Timestamps were first believed up to 30 s apart. Two packagers at one address then cost 21 s, so the limit is 5 s. Within that they still misled, until the encoder named a clock by the source's bytes.

## What no take-over can do

A standby whose input is 4 s behind does not have the next moment for another 4 s. Meanwhile viewers must wait, see 4 s again, or lose half of the delay for good. They wait, so that each moment goes out once.

An encoder that sends neither timestamps nor `Layermesh-Making-Ms`, and hands a segment over a second late, may have been slow or may have dropped a second. The requests are the same, so the origin must repeat in one case or leave out in the other.

## Encoders that give no dates

That doubt used to be settled by the next segment: one that came on time meant that the feed had dropped the difference. An encoder that was held up for 2.5 s and then only kept time was therefore thought to be live, and its standby left out two segments.

It is now settled so that nothing is left out. For a delay and a segment, the feed on air is taken to be as far behind as its `INDEX` says. The standby is too, but only as far as it has begun to make that up, or as the first one also is.
In a model of two erratic encoders, 2 of 1,000 fresh seeds failed before. One does now, with two take-overs that each repeat one segment. That model seldom has the case, so `TestATakeOverFromAnEncoderThatWasHeldUpLeavesNothingOut` scripts it.
