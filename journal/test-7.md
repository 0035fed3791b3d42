# test-7: Liars at the origin are at their test's limit

**Open.** `TestFalseNeedsWinLittleMoreThanAFairShare` allows a quarter of the origin's children 47% of its blocks, if they claim to need all that is nearly due.
On 8 of seeds 1 to 100 they get 47% or 48%, so `make test-seeds` fails. On one of those they also just pass the 30% that is allowed for the newest segment.

Other tests of the core are as near their limits. These failed on seeds 51 to 100 and about 1 to 26, on which only the quicker tests were run:

| test | seeds that failed, of 76 | by how much |
| --- | --- | --- |
| `TestAStrandedViewerMeetsRealOnesAmongPhantoms` | 27 | 1.8 real viewers, against 2 |
| `TestAFifthOfTheVotesMoveItLittle` | 9 | 16.3%, against 16% |
| `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase` | 9 and 20 | 49 pictures, against 50, at full quality |
| `TestAChangeOfRateIsFollowedBothWays`, `TestOneChildIsSentALateBaseButCannotCallForOtherLayers` | 77 | not looked into |

**Tried.** Nothing. The limits were left as they are.

**Test.** `TestFalseNeedsWinNoMoreThanThatWithLuck`, which is expected to fail.
