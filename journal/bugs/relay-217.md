# relay-217: a relay that started during a break did not list it (partly open)

**Found by** reading [the design of timed data](../timed-data.md).

**Cause.** A splice was only in the segment where it began. A relay that skipped that segment, or started later, lacked the tag, and gave the break's end another ID.

**Mend.** The encoder keeps the same list of ranges as a relay does, with the same code. It repeats each event, with its age in segments, for as long as any relay might list it. So one segment makes up for any gap.
A relay reads only the repeats of segments that it missed. It could otherwise list a break twice, if the encoder's count and the origin's ever differed.

**Open.** Dates jump at a discontinuity, by an amount that the encoder does not know. A relay that missed a break's start, and a discontinuity since, lists the break with a date that it counts back to.
It knows that this is a guess, and sends a cache to another relay first. A television that uses it directly still sees the break under a second ID, as an independent test showed. An encoder that starts in mid-break has nothing to repeat.

**Not done.** Reading back through the archive takes 1,200 requests for 20 minutes, and fails where [relay-216](relay-216.md) did.

**Cost.** About 110 bytes in each base for each open splice, within the 4 KiB that timed data already had.

**Tests.** `TestAServerThatStartsInABreakListsItAsTheOthersDo`, `TestOneSegmentMakesUpForTheTagsOfAnyThatWereMissed`, `TestABreakFromBeforeADiscontinuityIsListedOnceAndDoubted`, `TestTheEncoderRepeatsABreakInLaterSegments`; and `TestAServerThatMissedABreakAndADiscontinuityGivesItTheOthersID`, which is expected to fail.
