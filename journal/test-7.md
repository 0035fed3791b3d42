# test-7: `make test-seeds` failed on most seeds

**Found by** `make test-seeds`.

**How it showed.** All of seeds 1 to 17 failed at a7c2229. Two slow tests of decoys and of withheld manifests were not run on them.

| test | seeds | cause, and what was done |
| --- | --- | --- |
| `TestWithNoTrackerManifestsThatBecomeSlowerMakeNoPictureLate` | 13 of 17, and 64 of 101 | **The viewer was at fault.** See below. `TestAViewerCanPlayAllDayWithNoTracker` failed on 8 of 101 too. Neither fails on seeds 0 to 200 now, and neither was changed. |
| `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers` | 8 | **The origin was at fault**, in 15 runs of 200 with eight sly liars, and is now in 1. See below. What is left is a lottery, which also goes against 4 runs of 200 with eight blunt liars, and about one of 400 with nine. Those that were seen cost a quarter of a second of the time to spare. |
| `TestFalseNeedsWinLittleMoreThanAFairShare` | 2 | The test was wrong. It judged one run against 47%, and runs give 45.4% with a deviation of 1.1. Lying about the newest segment wins nothing, 24.8%, but varies by 2.1 against a limit of 30. |
| `TestFalseNeedsWinNoMoreThanThatWithLuck` | 3 | It was expected to fail, and with luck did not. It asked that none of 200 such runs pass 47%, and was deleted. It is back, on one seed. |
| `TestAFifthOfTheVotesMoveItLittle` | 2 | The test was wrong. It judged the worst of five meshes against 0.16. The mean is 0.12 to 0.13, and an unlucky mesh gives the sixth that [sec-39](sec-39.md) admits. |
| `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase` | 1 | The test was wrong. In 12 runs of 300 the first four parents are all liars, and the viewer is queued for 11 to 20 s, until others are named. It got out in all 300. |
| `TestLiarsWhoComeFirstGainNothingByAnyTrick` | 1, which is 15 | **The origin is at fault, and that is open**, as part of [sec-34](sec-34.md). The test is as it was, and `TestSteadyLiarsWhoComeFirstTakeNoSegmentWithLuck` is that run. |

**Mended: a step in the manifests' age was misjudged.** With no tracker, a viewer tells such a step from drift by the change from one run of manifests to the next. That change has a run's drift in it.
And the run that straddles the step has few prompt manifests, so part of the step showed a run sooner or later, and passed for drift. It now takes off the usual drift, and counts the runs on either side.
Adding a fixed allowance instead made pictures too early, or left them late on 8 seeds of 101.

**Mended: a swallowed block of the base waited for a newer segment's other layers.** In a broadcast's first seconds nobody has claimed anything, so [turns](sec-9.md) cannot help. A late block of the base that has not been offered
since it was ripe now goes once ahead of those layers, if a tenth of the children need it and have claimed little. Without that last condition, liars won more of the blocks.
The test is `TestASwallowedBlockOfTheFirstBaseDoesNotWaitForLaterSegmentsOtherLayers`: 25 runs of 400 failed before, where it allows 10.

**The tests that were replaced** keep their limits, and judge many runs. A fault that would have failed the old one half of the time fails the new one about as often, or more.

| | was | is |
| --- | --- | --- |
| the liars' part of the blocks | one run, at most 47% or 30% | 48 runs: three in four within those, and a mean of at most 46% or 26.5% |
| eight liars, with 4 s to spare; nine, with 2 s | none short of 4 runs; none of 16 | at most 4 of 32; at most 2 of 64. None may be short by over a second |
| votes within both bands | none of 5 meshes over 0.16 | at most 2 of 15, and a mean of at most 0.14 |
| liars among its parents | one run, with 50 pictures | 24 runs: three in four have 50, all have 25, and all end above the base |

**They were less strict in one way**, as a review found: a run that the old tests refused could now pass as unlucky, and no expected failure said so.
So the old runs are back beside them, with their old limits, and pinned to seed 0: `TestFalseNeedsAreHeldToTheLimitsInEachPinnedRun`,
`TestAFifthOfTheVotesMoveItLittleInEachPinnedMesh` and `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerInAPinnedRun`.

**Open.** The unlucky runs themselves. `TestFalseNeedsWinNoMoreThanThatWithLuck`, `TestFalseNeedsCannotKeepABlockForHalfOfItsDelayWithLuck` and
`TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerWithLuck` are expected to fail. The unlucky mesh is [sec-39](sec-39.md)'s.

**Tried, and not kept.** Believing needs only up to 1.2 shares brought the liars' part to 42%, but a child that can reach nobody else needs more than that. Giving fewer of the other layers
to a child that has claimed half a share brought it to 44%.

## How the seeds fare

**`make test-seeds` fails.** Every test of the core was run on 26 of its 100 seeds, and one of those failed.

| code | seeds | failed |
| --- | --- | --- |
| 0f51e4c | 1 to 16 | 15 |
| 048f05c, with the pinned tests and [base-16](base-16.md)'s second mend | 15, and 17 to 26 | 15 |

Both times it was `TestLiarsWhoComeFirstGainNothingByAnyTrick`, with 98.3% of the pictures. Seeds 27 to 100 were not run, and more of them may fail.
Since [K15](K15.md)'s mends that test passes on seed 15, which is pinned, and fails on seed 30.
