# lim-14: A restore onto a slow clock reused numbers

**Found** by reading the list of limits.

**Cause.** The jump is reckoned from the time, and with no witness the machine's was believed.

**Fix.** With no witness, nothing is signed until the operator says so ([order-40](order-40.md)), and the problem tells them to check the clock. An order no longer overrules a clock that is seen to be slow.

An operator who gives the word on a clock that is a little slow can still cause a reuse. [No rule can prevent that](../limits-of-the-origin.md#a-single-origin). A longer jump was considered, but a second restore from the same backup would not pass it.

**Test:** `TestARestoreOntoAClockThatIsALittleSlowReusesNoNumber`, `TestARestoreOntoAClockThatIsSeenToBeSlowWaitsUntilThatIsPutRight`.
