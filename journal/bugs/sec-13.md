# sec-13: A parent wiped its record by leaving, and sat on manifests

**Found by** the independent review of f5c650e.

**Showed.** One address that left and invited itself again, three times a second, left a viewer a third of its pictures.

**Cause.** Its record went with it, and a block that nobody had asked for made it proven again.

**Mended.** Only what was asked for counts as delivered. To leave with a request open is to fail it, and the record of that is the piece's, not the parent's: see [sec-5](sec-5.md).
So neither leaving nor a new address gains a turn, and no list of those who left is needed.

**Test.** `TestAParentCannotWipeItsRecordAndSitOnManifestsForEver`, `TestABlockThatWasNotAskedForProvesNothing`.
