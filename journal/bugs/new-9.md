# new-9: `--new` on a blank machine began a used name

**Found** while mending [num-7](num-7.md).

**Cause.** A folder that had no record of a name took it for unused.

**Fix.** A folder keeps a chosen name only if it has had every broadcast of the key, and its list of them is no copy. Any other adds `._` and eight random letters. A plain dot was tried first, and made `league.20270109` answer to `league`. A new key has a file beside it, which the first folder to use the key deletes.

Letters on every name would be simpler, but would change the link for everyone who chooses one.

**Left.** An image of the whole disk passes for the original, as [it does everywhere](../limits-of-the-origin.md#a-single-origin). So does a copy of a folder of 0.3 that did not keep its files' times. The name in `current` is kept, since that is how a moved folder that was never fed keeps its link.

**Test:** `TestABlankMachineDoesNotBeginAUsedName`, `TestOnlyAFolderThatKnowsEveryNameOfItsKeyBeginsOneAsItIsGiven`.
