# feed-242: without sudo, a sound data folder was called damaged

**Found by** an independent test of the operator's tools.

**Cause.** The error in reading it was dropped.

**Mend.** It is passed on, with its remedy.

**Test.** `TestAFolderThatMayNotBeReadIsNotCalledDamaged`.
