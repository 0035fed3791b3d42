# mesh-silent-relay: at a short delay, viewers skipped as they left a relay that was cut off

**Found** by an independent test of viewers, at a delay of 4 s.

**Cause.** A source is judged on each kind of request apart. So the viewer waited 2 s for a manifest, had that from the other relay, and then waited again at the dead one for the base.

**Fix.** A source that has answered nothing since a request that is given up is doubted for every kind. The viewer also stops taking it for the relay at which it has a place.
Without that second half, upper layers still went to the dead relay, and a slow one cost five segments.

**Cost.** A viewer whose own link is down for 2 s now moves to another relay, even if no base was on its way.

**Test:** `TestARelayThatIsCutOffCostsNoSegmentAtAShortDelay`. As real processes, 90 and 140 ms from the relay, 11 of 13 viewers skipped before, and none of 16 after.
At 50 ms, the old program passed too on this machine.
