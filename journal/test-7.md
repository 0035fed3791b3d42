# test-7: Liars at the origin are at their test's limit

**Found by** `make test-seeds`.

**Open.** `TestFalseNeedsWinLittleMoreThanAFairShare` allows a quarter of the origin's children 47% of its blocks, if they claim to need all that is nearly due.
On 8 of seeds 1 to 100 they get 47% or 48%, so `make test-seeds` fails. On one of those they also just pass the 30% that is allowed for the newest segment.

Other tests of the core are as near their limits. These failed on seeds 51 to 100 and about 1 to 26, on which only the quicker tests were run:

| test | seeds that failed, of 76 | by how much |
| --- | --- | --- |
| `TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers` | 5 of seeds 0 to 11 | one of the first two segments has 3.75 s to spare at most, against 4 |
| `TestAFifthOfTheVotesMoveItLittle` | 9 | 16.3%, against 16% |
| `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase` | 9 and 20 | 49 pictures, against 50, at full quality |
| `TestAChangeOfRateIsFollowedBothWays`, `TestOneChildIsSentALateBaseButCannotCallForOtherLayers` | 77 | not looked into |

**Mended.** `TestAStrandedViewerMeetsRealOnesAmongPhantoms` failed on 27, since false [elders](sec-41.md) took a quarter of its contacts. It now fails on one of seeds 51 to 80.

**Left.** The limits are as they were. That of 47% is older than the origin's [turns](sec-9.md), which brought the liars' mean from 47.0% to 45.3%, and the failures from 29 of 60 seeds to 4. That of 16% was 28% before [sec-39](sec-39.md).

**Test.** `TestFalseNeedsWinNoMoreThanThatWithLuck`, which is expected to fail.
