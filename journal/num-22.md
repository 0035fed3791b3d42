# num-22: overdue segments queued ahead of live ones, and the origin said on_air

**Found by** an independent tester of the operator's tools.

**How it showed.** With real processes, and the origin's syncs delayed or the encoder's line limited, nobody had a picture while `/healthz` said `on_air`. `doctor` passed the 200 ms disk.

| case, one run each | before | now |
| --- | --- | --- |
| Each sync takes 300 ms | 25 pictures, and then none | The picture goes on, with 3 s dropped in every 18, and both logs warn |
| Each takes 200 ms, and the origin is down for 30 s | Dark for 99 s after its return | 32 s |
| 2.7 Mbps on a line of 4, and the same outage | 51 s | 29 s |
| A fast disk and line, and the same outage | 1 s | 1 s, and nothing is dropped |

**Cause.** Segments are numbered in order, so each waits for all before it. While the encoder handed over a backlog, new segments joined it and grew overdue in their turn.
If one takes a share *c* of its length, that lasts for the outage times *c* / (1 − *c*), and for ever from *c* = 1. The [record](num-4.md) had made a save four syncs, from two.
Any announcement counted as on air, and `doctor` timed one sync.

**Mend.**

- If the newest segment would wait for over half the delay, by the quickest of the last three, `encode` drops the others that wait. It never drops one that it has tried, or that was made before the origin's return.
  The newest takes the first one's index. So to the origin this is a pause of the feed: no number is passed over, and the last receipt is still the next segment's own.
- Only a segment that is announced before it is due counts as `on_air`. While only overdue ones come, the status is `recovering`. A save that takes longer than a segment is logged.
- `doctor` times the publisher itself.

**Tests.** `TestAnOriginThatCannotKeepUpStillGetsMostSegmentsInTime`, `TestAfterAnOutageOnlyItsOwnSegmentsComeBeforeLiveOnes`, `TestAFeedThatIsSoonLiveAgainDropsNothing`,
`TestOverdueSegmentsAreNotOnAir`, `TestADiskIsTimedOverEverySyncOfASave`.

**Cost.** Video that was made while the origin was up, but far behind, may get no number. Nearly all of it would have been overdue. `doctor` now fails a disk whose syncs take over an eighth of a segment.

**Later.** The table is from when a save waited for four syncs in a row. [It now waits for two](num-24.md), as at f5c650e, and with syncs of 300 or 450 ms every segment is played.
[A disk that stalls often](num-23.md) needed a second reason to drop.

**Open.** The outage's own segments still go first, so the dark lasts for the outage times *c*, and then a delay. `TestASlowOriginIsLiveAgainWithinADelayOfItsReturn` is expected to fail.
[O12](../docs/promises.md) gives each of them a number, B4 puts that before any later one, and O1 has each carried and synced. On a narrow line nothing can mend it while all three stand: 30 s of 2.7 Mbps take 20 s on a line of 4, whatever is done.
A slow disk alone could be helped by saving many segments with one sync. That has not been built, since [the rule for signing](one-rule-for-signing.md) rests on there being only one in doubt.

**Tried.** With the condition in `catchUp` removed, that test passes. But then an outage of 30 s, with saves of only 250 ms, leaves 29 segments with no number, which breaks O12. So it was put back.
