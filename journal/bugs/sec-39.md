# sec-39: Liars can set a viewer's reading of the supply

**Found by** the project's own earlier runs and reviews: its documents admitted it at f5c650e.

**Showed.** Most of a viewer's parents could queue it, or hold it at the base. A fifth of the audience, lying within the bands of agreement, moved the tide by about a quarter.

**Cause.** The supply was a consensus of parents that had each sent one block. A viewer that believed the mesh full asked too little to learn better, and met only its parents' friends.

**Mended.**

- Word of a cover under 2 is set aside if the parents who deliver most, and half a base at least, say twice as much (`parents/backing.go`). A viewer asks such a parent first, and if it is queued, for the whole base.
- A viewer that has been queued for 3 s asks a tracker as if stranded, and takes its next three parents from the answer. It does so again after 9 s, 27 s and so on.
- No vote counts as further from the median than a quarter of its band.

**Cost.** A Hello from each queued viewer at those times. In a full mesh, a boaster can bring a viewer out of the queue, for as long as it sends more of that viewer's video than the others do.
Liars who are most of the parents can still hold a viewer to twice the base's rate.
A tight mesh of 150, a tenth of whom overstate their upload, is a little less efficient: 0.801 against 0.809 on six seeds, and 0.805 against 0.82 in another trial.

**Left.** A fifth of the audience can move the tide by 0.12, or 0.17 in an unlucky mesh, where it was 0.23. The median itself gives 0.105, and no way of combining votes has a smaller worst case. It also lets gross lies count for 0.10, where they now count for 0.03.
To do better, each viewer's own sample would have to be less noisy. These were tried too, and none reaches a tenth:

| | lies within the bands | gross lies |
| --- | --- | --- |
| as it is | 0.121 | 0.03 |
| twice the weight on its own sample of the supply | 0.121 | 0.07 |
| three times on that of the yield | 0.110 | 0.03 |
| both, and the tide no longer holds steady | 0.125 | 0.09 |
| no vote further from the median than a tenth of its band | 0.105 | 0.07 |
| half as wide a band | 0.115 | 0.07 |
| leaving out the highest and the lowest fifth | 0.121 | 0.08 |

**Test.** `TestHowOftenDecoysThatEachSendOneBlockQueueANewcomer`, `TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase`, `TestAFifthOfTheVotesMoveItLittle`.
Still failing: `TestAFifthWhoLieWithinTheBandsMoveItByUnderATenth`.
