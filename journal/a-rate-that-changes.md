# A frame rate that changes

**Decided.** The broadcast follows a steady rate at once if it is half as fast again as the cadence, or if the feed has had it for longer in all. Any other is followed after three minutes.
It never falls below its first cadence, and returns at once to any faster one that it has had. Without those two rules, a match at 30 after a stretch at 25 lost a sixth of its pictures.

## The problem

The first ten pictures set the cadence for good, so [a slate could hold a match to 5 frames a second](bugs/feed-rate-stays.md). But x264 is told its rate when it starts, so each change needs new workers.
Those cut a group short, which is a discontinuity for televisions.

## Options

The losers were rejected by reasoning, and not built.

| option | what is wrong with it |
| --- | --- |
| Open the feed again | It loses a second or more, and hangs up on a sender. |
| Follow every steady rate | Each advert at another rate costs two changes, and the match has the advert's rate for 3 s after it. |
| Only ever rise | One advert at 60 leaves a match at 50 uneven for good. |
| List dropped pictures as holes | The match is still at 5 frames a second. |
| **Keep the rate that the feed has mostly had** | A match at 30 after a long slate at 25 loses a sixth of its pictures for three minutes. |

A rate under 14 is never followed down, since repeating a slate's pictures loses nothing. Three readings of a second are needed, because times in whole milliseconds tell 59.94 from 60 only over 3 s.

These are from `TestTheCadenceFollowsTheFeedsRate`.

| the feed | the broadcast |
| --- | --- |
| 5 or 25 for ten minutes, then 50 | 50 after 3 s |
| 24 for 10 s, then 59.94 | 59.94 after 3 s |
| 30 for 10 s, then 25 | 30 throughout |
| 50, with breaks of two minutes at 25 and 60 | 50 throughout |
| 25, with a break of 30 s at 60 | 60 from 3 s into it, until 3 s after it |
