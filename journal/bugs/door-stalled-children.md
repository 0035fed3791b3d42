# door-stalled-children: after a stall in a rush, the origin's children queued to get back to it

**Found by** an independent test of rushes. A stall of 3 s took the origin from 16 children to none, and each lost 4 to 12 segments.

**Cause.** A child gives up on an origin that has been silent for a second, and can find it again only through a tracker, whose door had a queue. Only a restart recalled them.

**Mend.** An origin that has heard nothing for 0.75 s recalls, once, each child that says goodbye in the next 5 s.

**Test.** `TestAChildThatGaveTheOriginUpInAStallIsRecalled`.

**Cost.** A child that meant to leave just then sends two more messages. The simulator does not have this.
