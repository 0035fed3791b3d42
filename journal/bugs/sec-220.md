# sec-220: a group that lost every disk listed a retired relay again

**Found by** an independent test of the operator's tools. **Cause.** The mend of [sec-202](sec-202.md) was only for a single origin.

**Mend.** A member asks the servers too, once it has caught up with the others. **Test.** `TestAGroupThatLosesEveryDiskUndoesNoRetireThatAServerRemembers`.
