# Each picture knows when it was made

**Decided.** The encoder dates each picture of a live feed as it reads it, and tells the origin the date of each segment's first. The origin begins a match, and matches a standby, by that.
It used to guess from when segments were ready, which left out all the time that a picture had spent in a playlist, a socket, the decoder and the encoder.

A date is only ever an upper bound. A picture was made before it came, and before any later picture came, less the time between their timestamps.
A playlist's segment was made before the list was seen, less the length of all that is listed after it.

A source's clock is named by digests of its last eight segments. The address was wrong both ways: mirrors have two, and two packagers can share one.

## What was set aside

- To date a picture from those *before* it would also catch a backlog that drains slowly. But a sender that pauses and keeps counting would then seem behind for good, and every match would start late. The origin's guess from a feed's pace still covers that case, and it takes the earlier of the two.
- `EXT-X-PROGRAM-DATE-TIME` would give the true time, by a clock that may be hours out. A match would then never start.
- `Last-Modified` can be constant. It only says whether a first list has just been written.

## What it costs

- With a live playlist, a match appears about three segments after it is started. Those three used to be from before the start.
- An encoder waits up to a segment to see a playlist grow, unless that was written in the last second.
- One that joins just after a discontinuity, on a server that does not date its segments, has fewer than three in hand. An advertisement gives the same list as a packager that has restarted after a rehearsal.
- After a stall of a list that could still be read, the encoder waits up to a segment and 1.5 s more, to see whether it comes in bursts.
- A standby that is 2 to 5 s behind the other encoder gives a pause at a take-over, where it gave a repeat.
- A list with no end that is written faster than it plays seems older and older, so a match that is started meanwhile begins late.

## What the first version broke

An independent test of the change found these.

| how it showed | fix | test |
| --- | --- | --- |
| Each match from a playlist had a false hole in its export, a false pause in its summary, and a red dashboard. | The match records its lag, and those allow for it. | `TestAMatchThatHadNoFeedAtItsStartOrItsEndHasHoles` |
| A film from a pipe seemed as old as the 10 s that had been read ahead, so a match began late. | A stream that is read 5 s faster than it plays is a recording. | `TestAPipedFilmIsNotTakenForALiveFeedsBacklog` |
| Every join at a discontinuity lost its reserve. | The date of the segment before it decides. | `TestOnlyItsDateShowsThatWhatPrecedesADiscontinuityIsNoRehearsal` |
| As before, two encoders could join a segment apart, and a take-over then paused. | Both join as the list grows. | `TestEveryEncoderOfAListIsAboutAsFarBehind` |

## What cannot be known

Take a camera whose pictures reach the encoder at once, and one that is 2 s away and films the same things 2 s sooner. The encoder gets the same bytes at the same times.
So it cannot hold back what was filmed before a start and arrives after it, without losing the first camera's opening.
