# sec-5: One parent that refused one block took the picture

**Found by** the independent review of f5c650e.

**Showed.** A parent that claimed to be fast, and refused one block of each base, cost a viewer 60 pictures of 60, and an audience 36%.

**Cause.** A refusal was forgotten, so the same parent seemed the quickest again.

**Mended.** The window notes each request that comes to nothing, whether it was refused, overdue, or its parent left. The other parents that were there then have a turn
before that one has another, or a later one has any (`fetch/turns.go`). From the third failure, a manifest or a block of the base goes to a holder drawn by lot, and a late one is
no longer waited for from a parent that has had its turn. A turn is a preference and not a filter: a holder that could never be asked would otherwise keep the piece from the rest.

**Cost.** None that shows: see [the results](../runs/release-0.2.md#what-the-mends-of-020-cost).

**Test.** `TestOneParentThatRefusesOneBlockCannotTakeThePicture`, `TestOneRefuserCannotTakeThePictureFromAWholeAudience`, `TestManyParentsCannotRefuseABlockInTurnUntilItIsDue`, and `fetch/turns_test.go`.
