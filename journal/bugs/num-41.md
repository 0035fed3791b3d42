# num-41: an encoder that came back replayed what its standby had shown

**Found by** a model's independent test of the operator's tools.

**How it showed.** The first encoder's line was cut, and the standby fed for 30 s and died. When the line was mended, viewers saw 9 s of the match again, half a minute old, three times in three.

**Cause.** The encoder kept all that it had made, as for an outage. The origin gave each of those the next place in the timetable, however old it was.

**Mend.** A segment from another feed than the last is refused with `410`, unless it was ready at least half a segment after that one. The origin knows of the change from the feed's name, or after a restart from its receipt or its having stood by.

**Tests.** `TestAnEncoderThatTakesOverRepeatsNoMomentThatWasShown`, `TestAnEncoderThatWasReplacedRepeatsNoMomentThatWasShown`. Two older tests had a standby take over with the very moment that had been shown, and now give it the next.

**Cost.** If the last feed was ahead of the clock, a takeover may pass over one more segment. Up to half a segment may still be shown twice.

**Later.** A model's independent test of this mend still saw a second twice, three times in three. The rule went by the last due time, but a standby that takes over within the timetable's patience is up to 2 s later than its places say, for minutes.
The origin now remembers when its last segment was ready (`TestAnEncoderRepeatsNoMomentOfOneThatWasLate`).

**Across a restart.** The disk did not hold that time, so up to 2.5 s could still come twice. It now ends the first line of the record, which is written for each segment anyway, and which older builds still read.
If the origin died between a save's two new names, or an older build wrote the record, it allows for the whole patience, and so may pass over 2 s that nobody has seen.
After a lost disk, the jump in the numbers already refuses all that was made before the origin's return.
The tests are `TestAnEncoderRepeatsNoMomentOfOneThatWasLateAcrossARestart` and `TestAnEncoderRepeatsNoMomentOfOneWhoseSaveWasCutShort`.
