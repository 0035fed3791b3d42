# K15, K16, K19: Random trials that still miss the base

**Open.** Each is replayed by `layermesh explore --seed N`. Nothing was tried beyond [base-3](base-3.md) and [base-4](base-4.md).

| | seeds | what happens | test, expected to fail |
| --- | --- | --- | --- |
| K15 | 4006783 | A base of 173 kbit/s in segments of 250 ms, at a cover of 1.66: 130 of 142 are under 99%. Not traced. | `TestSimulatedThinStreamInShortSegmentsHoldsAtACoverOf166` |
| K16 | 5101535, 4000955 | Half of the viewers, with most of the upload, are behind strict NATs. What can reach them covers their base at most 1.3 times, so they cannot be owed it. But the slow viewers whom anyone can reach lose it too. | `TestSimulatedFastViewersBehindStrictNATsCostTheRestNoBase` |
| K19 | 4000728, 16520 | Everyone arrives at once, among liars, and 1 to 18 miss a few segments. Before base-4 it was 44 to 51. | `TestSimulatedOpeningRushGetsTheBase` |

Of 750 fresh seeds (500 from 6,100,001 and 250 from 6,200,001), which also draw narrow downloads and short outages at short delays, 96 fail. In 90 the base is missed with upload to spare; those were not sorted by cause.
Two have violations. In 6100271 a viewer plays 309 ms early with segments of 250 ms, probably as in [time-6](time-6.md). In 6200032 an origin that crashes twice in 4 s announces three segments
some 1.6 s late, which is not traced: `TestSimulatedOriginThatCrashesTwiceHoldsNoSegmentBack` is expected to fail.
