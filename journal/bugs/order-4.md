# order-4: A restart, a backup or a blank member undid a retire

**Found** by an independent test of restores.

**Cause.** The applied settings were in a local file.

**Fix.** See [An order happens once](../orders-happen-once.md).

**Test:** `TestNoRestartOrOldFolderUndoesARetire`.
