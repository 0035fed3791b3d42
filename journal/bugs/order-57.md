# order-57: The next broadcast forgot commands that were given to 0.3

**Found** by an independent test of upgrades.

**Cause.** That release kept no record of them.

**Fix.** A single origin finds them from how its list differs from its settings.

**Left.** In a group, that took another member's setting for a command, and was undone. So give those commands again after the upgrade.

**Test:** `TestTheCommandsOfRelease03AreRemembered`.
