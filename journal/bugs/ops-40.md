# ops-40: the first of two lone trackers started as the second

**Found by** a model's independent test of the operator's tools.

**How it showed.** With `own_tracker = false`, two trackers behind proxies and no `--address`, both started. The origin never reached the first, and once the second died no newcomer got in.

**Cause.** A tracker that cannot tell its address leaves the link's first out of the choice, as [the origin's own](sec-7.md). Nothing in the link said whether it was.

**Mend.** Such a link says `lone=all`. Nothing is left out then, so neither starts without `--address`.

**Test.** `TestOneOfTwoLoneTrackersDoesNotTakeTheOtherForItself`.

**Cost.** Those links change, and a tracker that is given an old one still guesses.
