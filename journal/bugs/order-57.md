# order-57: The next broadcast forgot commands that were given to 0.3

**Found** by an independent test of upgrades.

**Cause.** That release kept no record of them.

**Fix.** They are the parts of its list that no member's settings explain. Each member strikes out what its own do, and what is left when all have spoken is taken for commands.
A first version went by one member's settings alone, took another's for a command, and was undone.

**Tests:** `TestTheCommandsOfRelease03AreRemembered`, `TestAGroupRemembersTheCommandsOfRelease03`.
