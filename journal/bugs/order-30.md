# order-30: A restore onto a slow clock used numbers again

**Found** by a review of the known issues.

**Cause.** The jump is reckoned from the time (lim-14).

**Fix.** A clock that is seen to be slow is refused. [What a log in doubt believes](../a-programme-in-doubt.md) says which cannot be seen.

**Test:** `TestARestoreOntoAClockThatIsSeenToBeSlowWaitsUntilThatIsPutRight`.
