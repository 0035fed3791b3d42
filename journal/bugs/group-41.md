# group-41: A member looked unwell for 2 s after it was reconnected

**Found** by the audit's plan `leaders`.

**Cause.** It waited for the next survey of the archives, which was hurried only for a member that had never answered.

**Fix.** It is hurried for any whose answer is out of date.

**Test:** `TestAMemberThatIsBackInTouchIsReadyAtOnce`.
