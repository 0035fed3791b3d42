# K15, K16, K19: Random trials that still miss the base

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Open.** Each is replayed by `layermesh explore --seed N`.

| | seeds | what happens | test, expected to fail |
| --- | --- | --- | --- |
| K15 | 4006783 | A base of 173 kbit/s in segments of 250 ms, at a cover of 1.66: 130 of 142 are under 99%. Each block is a packet or two, so headers and adverts take up to half of what is sent, and the video that can be sent covers the base only 1.1 to 1.3 times. | `TestSimulatedThinStreamInShortSegmentsHoldsAtACoverOf166` |
| K16 | 5101535, 4000955 | Half of the viewers, with most of the upload, are behind strict NATs. What can reach them covers their base at most 1.3 times, so they cannot be owed it. But the slow viewers whom anyone can reach lose it too. Tried: a viewer whose own links are short, and who skips, joins the queue for a time that doubles. The slow viewers then did worse, since those who were queued passed on less. | `TestSimulatedFastViewersBehindStrictNATsCostTheRestNoBase` |
| K19 | 4000728, 16520 | Everyone arrives at once, among liars, and a few miss some segments. It has [its own entry](K19.md). | `TestSimulatedOpeningRushGetsTheBase` |

At ec75f00, 205 of 2,000 fresh seeds fail (from 6,500,001), and 180 of those miss the base with upload to spare. At 283d2bc it was 56 of 400, and 52. Only those 52 have been sorted, by taking away one thing at a time:
about three in five needed an outage of the origin ([base-10](base-10.md)), and most of the rest a thin base with a narrow download ([base-2](base-2.md)) or slow uplinks ([base-8](base-8.md)).

## An origin that crashes twice

Four of the 2,000 had a violation, each a segment that was announced 1.0 to 1.3 s late by an origin that crashed again within a second of a start, or before it. Likewise 6200032, by 1.6 s.
That origin listened for 0.8 s after each start, in case its disk was an image and another encoder had had a turn since. The score adds the waits.

**Mended.** After an outage of under about 4 s [there has been no time for such a turn](one-rule-for-signing.md), unless a standby was waiting. A lost disk already relied on that, and a whole one waited all the same. Now it signs at once.
The tests are `TestSimulatedOriginThatCrashesTwiceHoldsNoSegmentBack` and `TestARestartWaitsOnlyUntilItKnows`, whose case of a wait now has an outage that is just too long for this.

**Open, and no rule can mend it without risking a reuse.** After a longer outage, only a witness can tell an image from a crash. Give such an origin many lives, each shorter than the round trips that a viewer needs to reach it.
To hold a segment for under a second in all, it must sign in one of them, having heard nobody. If the disk was an image, that uses a number twice, where one whole wait would have heard of it. A reuse is worse than a wait, so each start waits anew.
`TestWaitsThatCrashesCutShortHoldASegmentForUnderASecond` is expected to fail.
