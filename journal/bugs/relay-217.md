# relay-217: a relay that starts during a break does not list it

**Found by** reading [the design of timed data](../timed-data.md). It is open, and no fix has been tried.

**Cause.** A splice is only in the segment where it begins. A relay that skips that segment, or starts later, lacks the tag, and gives the break's end another ID.

**To try.** Have the encoder repeat open ranges in each segment.

**Test.** `TestAServerThatStartsInABreakListsItAsTheOthersDo`, which is expected to fail.
