# order-28: `group import` failed with `key` in the settings

**Found** by an independent test of the operator's commands.

**Cause.** It wrote only the folder's own key.

**Fix.** It writes the key wherever the settings say, if none is there.

**Test:** `TestAUsedNameIsKnownAfterAnEditAndAtEveryMachine`.
