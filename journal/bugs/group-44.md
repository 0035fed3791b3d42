# group-44: An origin that stopped during its first `group add member` never started again

**Found** by an independent test of match days, on real processes.

**Cause.** Its status said that it was alone, so the program waited for it to catch up before it listened to the new member, whose answer that needed.

**Fix.** The status names every member that it waits for.

**Test:** `TestAnOriginThatStopsWhileItGrowsNamesTheMemberThatItWaitsFor`.
