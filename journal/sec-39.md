# sec-39: Liars can set a viewer's reading of the supply

**Showed.** Most of a viewer's parents can queue it, or hold it at the base. A fifth of the audience, lying within the bands of agreement, moves the tide by about a quarter.

**Cause.** The supply is a consensus of parents that have each sent a block.

**Tried.** Nothing, beyond [sec-14](sec-14.md), which makes it harder for one machine to be most of the parents.

**Test.** `TestDecoysThatEachSendOneBlockCannotQueueNewcomers` (a third of the newcomers behind the same NAT stay queued),
`TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase` and `TestAFifthWhoLieWithinTheBandsMoveItByUnderATenth`, which fail.
