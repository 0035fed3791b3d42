# num-22: overdue segments queued ahead of live ones, and the origin said on_air

**Found by** a model's independent test of the operator's tools.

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

**Then.** The ledger lets an encoder [drop what is overdue](../the-ledger.md#overdue-segments). That left up to a delay of segments, each of which took a group 45 to 65 ms. With short segments, the live one waited 1.3 s.

**Fix.** An encoder that is behind sends up to 15 segments ahead of their turn. The leader logs each straight after the one before, without waiting for a commit. A receipt still means synced.
Such a request can only continue a run, so no other rule had to learn of it. A batch is sized to take 250 ms at the last one's pace, so a thin line or a slow disk still has one at a time.
Of eight seeds of the explorer that had a late announcement, none has one now.

Two mistakes were caught by tests. After a power cut only the newest overdue segment was announced, which left the rest of its batch as a gap; the model found that at seed 10.
And a repeat that found its work done was taken for a sign of a quick disk.

**Tests.** `TestSimulatedGroupTakesALongBacklogWithinASecondOfItsRestart`, `TestABacklogSharesItsRoundTrips`, `TestASegmentThatIsLostOrSlowAheadOfItsTurnKeepsItsPlace`.

The trials below were made before the ledger.

**Tried.** With the condition in `catchUp` removed, that test passes. But then an outage of 30 s, with saves of only 250 ms, leaves 29 segments with no number, which breaks O12. So it was put back.

**Tried: batches.** With one in flight, a batch means that an overdue segment gets its receipt before it is synced. In a trial the origin did that, announced none of them, and synced them all with the next segment that was in time.
In virtual time, after an outage of 30 s, and with a save that waits for no sync taken to cost nothing:

| a save takes | segments are late for | with batches |
| --- | --- | --- |
| 250 ms | 8.3 s | 0.5 s |
| 400 ms | 12.4 s | 1.2 s |
| 800 ms | 24.8 s | 6.4 s |

But a power cut ten segments into a batch lost some that had receipts in all of 200 trials, and left a gap in the numbers in 194. Without batches it did neither in any. `TestPublisherAgainstAModel` found such a gap at seed 29.
That breaks promise 4, and does nothing for a narrow line, so it was not kept.
