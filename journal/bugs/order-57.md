# order-57: The next broadcast forgot commands that were given to 0.3

**Found** by an independent test of upgrades.

**Cause.** That release kept no record of them.

**Fix.** They are found from how its list differs from its settings.

**Test:** `TestTheCommandsOfRelease03AreRemembered`.
