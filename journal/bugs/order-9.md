# order-9: A group that was restored from one copy used numbers again

**Found** by an independent test of restores.

**Cause.** Only an origin that was alone heeded the signs of a copy.

**Fix.** See [What a log in doubt believes](../a-programme-in-doubt.md).

**Test:** `TestAGroupWithMostDisksBlankOrCopiedReusesNoNumber`.
