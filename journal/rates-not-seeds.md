# Hold a fault to its rate over many seeds, and not to one seed's luck

**Decided:** a fault that shows on only some seeds is tested by `known.Rate`. The test records on how many seeds it failed at 4beecc4, and fails when more do than chance explains.
No test of the core chooses a seed for its luck any more.

## The problem

The core had 15 tests named `WithLuck`, each of which ran the one seed on which a rare fault had been seen, and was expected to fail. Six more, named `Pinned`, ran seeds on which a fault had once been seen, and were expected to pass.
Any change to the order of random draws deals those seeds afresh. One discarded draw made most of the `WithLuck` tests say that their bug was gone, so no redesign could pass the suite. They did not show whether a fault had grown more common either.

Most had a twin: the same story on seed 0, expected to pass. A twin failed by luck at the fault's own rate, and together they made `make test-seeds` fail on about one seed in four ([test-7](bugs/test-7.md)). Each story is now one test.

## How a rate is judged

- Each seed runs in a process of its own, so the stories and their fixtures are unchanged, and the runs are parallel.
- An unlucky run may show only the recorded symptom, which bounds how bad it may be: 90% of the pictures, say. Any other message fails the test at once, so a late picture or a wrong byte is never excused.
- The limit is the count that an unchanged rate passes with a chance of at most 1 in 1,000. The record is itself a sample, so the distribution is the beta-binomial. A plain binomial at 1 of 200 would be too sure of that 1, and at 0 of 1,000 would allow nothing.
- `go test` runs a few seeds, and ten times as many only if one fails. The second stage can only lower the chance of a false alarm. A test whose first seed fails goes on, so it misses a gross fault less often than one seed did.
- `make test-rates` runs as many seeds as are on record. It also fails if none fails where the record makes that less likely than 1 in 1,000, which takes about ten on record. A rarer fault that has gone must be taken off the list by hand.

The last two columns give the rate of failure that is caught nine times in ten.

| `TestHowOften...` | failed at 4beecc4 | first seeds | caught by `go test` | by `make test-rates` |
| --- | --- | --- | --- | --- |
| `LiarsFeignAJamPastAFewHonestChildren` | 9 of 200 | 4 | 44% | 18% |
| `OneChildIsNotSentALateBase` | 15 of 1,000 | 20 | 12% | 5% |
| `FalseNeedsOfTheNewestSegmentWinOverThreeTenths` | 13 of 1,000 | 20 | 11% | 5% |
| `FalseNeedsOfSegmentsNearlyDueWinNearlyHalf` | 100 of 1,000 | 10 | 29% | 17% |
| `EightLiarsInTwelveKeepABlockForHalfOfItsDelay` | 5 of 1,000 | 20 | 11% | 3% |
| `NineLiarsInTwelveKeepABlockForThreeQuartersOfItsDelay` | 5 of 1,000 | 20 | 11% | 3% |
| `LiarsWhoReconnectWinNearlyHalfOfThePlaces` | 2 of 200 | 3 | 54% | 10% |
| `AStrandedViewerMeetsTooFewRealOnesAmongPhantoms` | 1 of 200 | 4 | 44% | 9% |
| `AChangeOfRateIsNotFollowed` | 1 of 200 | 3 | 54% | 9% |
| `AFifthOfTheVotesMoveItByASixth` | 8 of 200 | 5 | 38% | 17% |
| `ANewcomerAmongDecoysHasNoPictureAfterTenSeconds` | 2 of 200 | 3 | 54% | 10% |
| `DecoysThatEachSendOneBlockCostNewcomersPictures` | 7 of 200 | 3 | 54% | 16% |
| `OneLongQueueIsTakenForMany` | 0 of 1,000 | 20 | 11% | 2% |
| `ALongerWayDownCostsTheBaseInAMesh` | 3 of 200 | 3 | 54% | 12% |
| `AViewerOnAJitteryPathSkipsASegment` | 2 of 200 | 3 | 54% | 10% |
| `LiarsWhoComeFirstTakeTheOriginsPlaces` | 1 of 200 | 6 | 32% | 9% |
| `SteadyLiarsWhoComeFirstTakeASegment` | 10 of 200 | 4 | 45% | 18% |
| `SteadyLiarsInHalfOfTheOriginsPlacesTakeOverATenth` | 5 of 60 | 2 | 70% | 41% |
| `LiarsWhoAreMostOfItsParentsQueueAViewer` | 36 of 1,000 | 20 | 14% | 8% |

With 19 tests, a change that alters the draws and no rate fails some limit with a chance of under 2%. A symptom beyond the worst that was measured is a second way to fail by luck, and its chance is not known.

## What was checked

| change, with `go test -run HowOften` | result |
| --- | --- |
| every random sequence discards its first draw | all 19 pass |
| `witnessLife` from 3 s to 0 | liars feign a jam on 32 of 40 seeds, where 8 may |
| `swallowedOffers` from 8 to 4 | eight liars keep a block on 29 of 200, and nine on 42 of 200, where 7 may |
| `seniorDivisor` from 2 to 3 | liars who reconnect win on 14 of 30, where 4 may |
| `lateFavour` from 6 to 9; `upkeepShare` from 0.15 to 0.1 | all pass. Neither is known to worsen these faults |

The 19 take about 75 s of CPU, in parallel, and are skipped under the race detector. The tests that they replace took about 35 s, mostly one at a time, and several ran again under the race detector.

## What the measurement found

- Nine liars in twelve kept a block until only 250 ms were left, on seed 523. The old tests held that no run was ever short by over a second, and had not met that seed. The symptom allows it.
- 130 steady liars take some pictures on 54 seeds of 60: from 1% to 16.5%, with a median of 5%. A rate so high cannot be seen to rise, so that test now counts the runs that lose over a tenth.

## Two tests of the simulator

These were expected to pass on two or three seeds, and each broke by luck while the origin was being rebuilt. They are now rates too. Both counts have risen since, by less than chance explains.

| `TestSimulatedHowOften...` | failed at 4beecc4 | with the ledger | may fail |
| --- | --- | --- | --- |
| `ThoseWhomTheFastLeaveBehindMissTheBase` | 3 of 60 | 5 | 15 |
| `ThatFallCostsAHundredViewersTheBase` | 2 of 40 | 4 | 13 |

Many other tests of the simulator still run a few fixed seeds. One of them, `TestSimulatedAudiencesAreServedWell/base-only`, once scored 0.7194 against its 0.72, and is likely to need the same treatment.

## Other options

| option | why not |
| --- | --- |
| Find new unlucky seeds after each change | It takes minutes each time, and measures nothing. |
| Change the seed inside one process | The seed is a variable of the package, so the tests could not be parallel. A fixture's own failure could not be told from the symptom either. |
| One stage of 30 seeds | A whole mesh takes 1 to 3 s, which would have added six minutes of CPU to `make test`. |
