# K48: relays can disagree about where a change of frame rate falls

**Open, in part.** [relay-5](relay-5.md) marks the jump in HLS's times. A relay that missed the first segment at the new rate puts the mark a segment later than the others, for as long as both are listed.

**Cause.** A segment's length is found from its pictures, so one who lacks them cannot know it.

**Tried.** Nothing more. Times that run on, with no mark, would need the origin to sign them.

**Test.** `TestAServerThatMissedAChangeOfFrameRateDoesNotContradictAnother`, which is expected to fail.
