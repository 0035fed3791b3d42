# order-22: A used name was begun again

**Found** by an independent test of the operator's commands.

**Cause.** `used` was compared byte for byte, and stayed on its machine.

**Fix.** It is read as text, and travels with the secrets. An import refuses to begin a name that it lists.

**Test:** `TestAUsedNameIsKnownAfterAnEditAndAtEveryMachine`.
