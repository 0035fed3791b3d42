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

**`make test-seeds` fails.** At first every test of the core was run on 26 of its 100 seeds, and one of those failed.

| code | seeds | failed |
| --- | --- | --- |
| 0f51e4c | 1 to 16 | 15 |
| 048f05c, with the pinned tests and [base-16](base-16.md)'s second mend | 15, and 17 to 26 | 15 |

Both times it was `TestLiarsWhoComeFirstGainNothingByAnyTrick`, with 98.3% of the pictures.
That test now passes on seeds 15 and 30, which are pinned, and fails on others.

### Seeds 27 to 65

At b02499e, **23 of these 39 failed**. Two faults had come with 014afc3, one of [K15](K15.md)'s mends.

| test | seeds that fail at 3f2d27f | since 014afc3 | now |
| --- | --- | --- | --- |
| `TestOnlyTheBaseIsAskedForThroughALongQueue` | 0 of 60 | 28 of 60 | 0 of 300 |
| `TestLiarsWhoComeFirstCannotTakeTheOriginsPlaces` | 0 of 120 | 22 of 300 | 1 of 200 |

**Mended: one queue was taken for many.** A narrow download is now asked for less at once, so prompt blocks fell between the test's late adverts, and the queue seemed to come and go. Each return made the viewer
surer of its limit, until its estimate grew at a sixteenth of the usual pace. A jam is now fresh only if an advert has been prompt since the last. The test is `TestOneLongQueueIsNotTakenForManyInPinnedRuns`.

**Mended: the origin's children lost more to liars by taking no other layer while a base was late.** Turning off each part of 014afc3 in turn showed that it was this one, though not why.
The rule now spares the origin's children. What it gained in the explorer's small meshes, where most viewers are such, was not measured again. The test is `TestLiarsWhoComeFirstCannotTakeTheOriginsPlacesInPinnedRuns`.

**Open.** These are left. None was traced, and no mend was tried. Each has a run that is expected to fail.

| what happens | seeds | before | that run |
| --- | --- | --- | --- |
| 100 liars who came first take a segment ([sec-34](sec-34.md)). | 7, 55 and 60 of the first 60; 90 in another test | one of 119 at a7c2229 | `TestSteadyLiarsWhoComeFirstTakeNoSegmentWithLuck`, `TestLiarsWhoComeFirstCannotTakeTheOriginsPlacesWithLuck` |
| Liars talk the origin down to as little as 0.09 of its upload, past one honest child. | 22, 40 and 62 of 100 | It could not be slowed until [base-20](base-20.md)'s mend. | `TestLiarsCannotFeignAJamPastOneHonestChildWithLuck` |
| Newcomers among decoys that each send a block have only 97.5% to 98.7% of their pictures. | 34, 47 and 49; 2 of 64 others | 3 of those 64 before 014afc3 | `TestDecoysThatEachSendOneBlockCostNewcomersNoPictureWithLuck` |
| One newcomer among decoys has no picture after 10 s. | 51, of 41 to 64 | none of those at 3f2d27f, which is within chance | `TestANewcomerAmongDecoysHasAPictureWithinTenSecondsWithLuck` |
| Nine liars of twelve keep a block too long in three runs of 64, where two are allowed. | 27 | not compared | `TestFalseNeedsOfNineInTwelveKeepABlockNoMoreOftenWithLuck` |
| Liars who reconnect leave the honest 0.54 of the origin's places, and not 0.55. | 33, of 21 to 60 | the same at 3f2d27f | `TestLiarsWhoReconnectWinNoMorePlacesThanThatWithLuck` |
| Among phantoms that collude, a stranded viewer meets just under two real ones. | 53 | the same | `TestAStrandedViewerMeetsRealOnesAmongPhantomsWithLuck` |
| With segments of 250 ms and a jittery path to the tracker, a viewer skips one as it begins. | 47, of 100 | the same | `TestOnAJitteryPathAViewerSkipsNoShortSegmentWithLuck` |
| A viewer whose way down grows longer by 500 ms skips two segments of 120. | 66 | That seed passes at 3f2d27f. Rates were not compared. | `TestALongerWayDownDoesNotCostTheBaseInAMeshWithLuck` |
| An uplink's pace is off its mark 15 s after its rate halves. | 77 | not compared | `TestAChangeOfRateIsFollowedBothWaysWithLuck` |
| A child that says it needs a late base is sent none of it in the test's time. | 77 | the same at 3f2d27f | `TestOneChildIsSentALateBaseButCannotCallForOtherLayersWithLuck` |

Since the two mends, only single tests have been run on other seeds than 0. By those, about one seed in four still fails. Seeds 66 to 77 were also run at b02499e, and five failed, which gave the last three rows. The whole core has not been run on 78 to 100.
